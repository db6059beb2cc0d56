neroli_add_module(node DEPENDS neroli_api neroli_cluster neroli_engine neroli_puzzle
                               neroli_storage tomlplusplus::tomlplusplus)
set_source_files_properties(node_server.cc node_status.cc PROPERTIES COMPILE_DEFINITIONS
                                                      NEROLI_VERSION="${PROJECT_VERSION}")
if(TARGET node_test)
  target_link_options(node_test PRIVATE LINKER:--wrap=pread)
endif()
