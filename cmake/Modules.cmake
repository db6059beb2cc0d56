# Everything that clang-tidy needs before it can parse the sources.
add_custom_target(generated_sources)
# Every GoogleTest executable.
add_custom_target(unit_tests)

# neroli_configure_vector_sources(files...)
#
# Highway includes some of the files once per target, so a unity build compiles those separately.
function(neroli_configure_vector_sources)
  foreach(source IN LISTS ARGN)
    file(STRINGS ${source} target_include REGEX "^#define HWY_TARGET_INCLUDE")
    if(target_include)
      set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    endif()
  endforeach()
endfunction()

# neroli_add_module(NAME [DEPENDS targets...] [TEST_DEPENDS targets...]
#                   [GENERATED_SOURCES files...])
#
# Builds the current directory, with its subdirectories, as the static library neroli_NAME:
# every *.cc and *.proto file except main.cc and *_test.cc. The *_test.cc files become the
# executable NAME_test.
function(neroli_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS;GENERATED_SOURCES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")

  # A unity build has one translation unit per directory.
  foreach(source IN LISTS sources test_sources)
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()

  set(generated_directory ${CMAKE_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(proto_file IN LISTS proto_files)
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${proto_file})
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc --cpp_out=lite:${generated_directory} -I${PROJECT_SOURCE_DIR}/src
              ${proto_file}
      DEPENDS ${proto_files})
    list(APPEND module_GENERATED_SOURCES ${outputs})
    list(APPEND module_DEPENDS protobuf::libprotobuf-lite)
  endforeach()

  neroli_configure_vector_sources(${sources})
  # The lint must not see generated code through a unity file.
  set_source_files_properties(${module_GENERATED_SOURCES} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

  # The tests of these modules compute little, and -O0 halves their compile time with a sanitizer.
  if(name MATCHES "^(api|http|net|node|render|storage|web)$")
    add_compile_options($<$<CONFIG:Sanitize>:-O0>)
  endif()
  add_library(neroli_${name} STATIC ${sources} ${module_GENERATED_SOURCES})
  set_target_properties(neroli_${name} PROPERTIES UNITY_BUILD_MODE GROUP)
  if(module_GENERATED_SOURCES)
    add_custom_target(${name}_generated_sources DEPENDS ${module_GENERATED_SOURCES})
    add_dependencies(neroli_${name} ${name}_generated_sources)
    add_dependencies(generated_sources ${name}_generated_sources)
  endif()
  target_include_directories(neroli_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(neroli_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(neroli_${name} PUBLIC ${module_DEPENDS})

  if(NEROLI_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD_MODE GROUP)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_compile_definitions(${name}_test PRIVATE NEROLI_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE neroli_${name} ${module_TEST_DEPENDS}
                                               GTest::gmock_main)
    add_dependencies(unit_tests ${name}_test)
    # The tests of these modules have real timeouts. The others only compute or simulate time, so CI
    # runs their sanitized builds at idle priority.
    set(label gtest)
    if(name MATCHES "^(api|cli|client|http|net|node|storage|web)$")
      set(label gtest_real_time)
    endif()
    set(properties LABELS ${label})
    # With a sanitizer, some tests of these modules take minutes, so they start first.
    if(name STREQUAL move_generation)
      list(APPEND properties COST 25)
    elseif(name MATCHES "^(cluster_simulation|depth_step|design|reference|table_bounds)$")
      list(APPEND properties COST 20)
    endif()
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600
                         PROPERTIES ${properties})
  endif()
endfunction()
