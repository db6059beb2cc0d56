if(NEROLI_BUILD_TESTS)
  neroli_add_module(simulation DEPENDS neroli_runtime neroli_base)
endif()
