neroli_add_module(client DEPENDS neroli_base neroli_net Boost::headers OpenSSL::SSL Threads::Threads
                  nlohmann_json::nlohmann_json)
