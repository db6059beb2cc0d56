neroli_add_module(net DEPENDS neroli_runtime Boost::headers OpenSSL::SSL Threads::Threads)
