neroli_add_module(http DEPENDS neroli_net neroli_storage)
