neroli_add_module(node DEPENDS neroli_cluster neroli_engine neroli_net neroli_puzzle
                               neroli_storage tomlplusplus::tomlplusplus)
