neroli_add_module(cluster DEPENDS neroli_engine neroli_puzzle neroli_runtime
                                  Boost::headers OpenSSL::Crypto spdlog::spdlog)
