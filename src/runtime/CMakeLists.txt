neroli_add_module(runtime DEPENDS neroli_base)
