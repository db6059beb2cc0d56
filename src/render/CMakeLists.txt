neroli_add_module(render DEPENDS neroli_puzzle TEST_DEPENDS Boost::headers)
