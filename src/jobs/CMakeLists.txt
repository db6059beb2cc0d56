neroli_add_module(jobs DEPENDS neroli_puzzle neroli_reference neroli_runtime
                               Boost::headers OpenSSL::Crypto ${ICU_UC_LIBRARY}
                  TEST_DEPENDS neroli_simulation)
