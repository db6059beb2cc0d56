cmake_minimum_required(VERSION 3.25)
project(neroli VERSION 0.4.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(NEROLI_BUILD_TESTS "Build the tests and microbenchmarks" ON)
option(NEROLI_BUILD_FUZZERS "Link the libFuzzer targets; requires clang" OFF)
option(NEROLI_STATIC_LIBRARIES "Link third-party libraries statically where possible" OFF)
add_compile_options(-Wall -Wextra -Werror)
# clang does not report an unused constant in a unity build.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wunused-const-variable=1>)
# clang 19 reports std::get_temporary_buffer inside libstdc++ 12's std::stable_sort.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)
include(cmake/PythonTests.cmake)

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(NEROLI_BUILD_TESTS)
  file(GLOB test_files CONFIGURE_DEPENDS src/testing/*/CMakeLists.txt tests/*/CMakeLists.txt
       bench/*/CMakeLists.txt)
endif()
foreach(module_file IN LISTS module_files test_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/Packaging.cmake)
