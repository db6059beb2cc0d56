neroli_add_module(node DEPENDS neroli_net neroli_storage tomlplusplus::tomlplusplus)
