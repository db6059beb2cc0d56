# One libFuzzer target per *_fuzzer.cc, linked against the modules whose headers it includes. Its
# seed inputs, if it has any, are the files in corpus/NAME_fuzzer/. Other presets compile the
# sources without linking them.
set(NEROLI_FUZZ_SECONDS 20 CACHE STRING "Duration of each fuzzer's test")
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)

foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM name)
  if(NEROLI_BUILD_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})

    # libFuzzer writes new inputs to the first corpus directory.
    set(corpus_directories ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${corpus_directories})
    if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
      list(APPEND corpus_directories ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
    endif()
    add_test(NAME ${name} COMMAND ${name} -max_total_time=${NEROLI_FUZZ_SECONDS} -timeout=20
                                  -seed=1 -verbosity=0 -print_final_stats=1 ${corpus_directories})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    add_library(${name} OBJECT ${source})
  endif()

  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(STRINGS ${source} modules REGEX "^#include \"[a-z_]+/")
  list(TRANSFORM modules REPLACE "^#include \"([a-z_]+)/.*" "neroli_\\1")
  target_link_libraries(${name} PRIVATE ${modules})
endforeach()
