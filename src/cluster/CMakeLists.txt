neroli_add_module(cluster DEPENDS $<TARGET_NAME_IF_EXISTS:neroli_engine> neroli_puzzle neroli_runtime
                                  Boost::headers OpenSSL::Crypto spdlog::spdlog)
