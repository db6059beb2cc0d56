neroli_add_module(search DEPENDS neroli_puzzle hwy::hwy protobuf::libprotobuf-lite
                  TEST_DEPENDS neroli_simulation)

# No fuzzer runs a move generator, and its vector targets would take half of that build.
if(NEROLI_BUILD_FUZZERS)
  file(GLOB_RECURSE generator_sources *_generator.cc)
  set_source_files_properties(${generator_sources} PROPERTIES COMPILE_DEFINITIONS
                                                              HWY_COMPILE_ONLY_STATIC)
endif()
