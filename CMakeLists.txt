cmake_minimum_required(VERSION 3.25)
project(neroli VERSION 0.5.0 LANGUAGES CXX)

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
if(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  # Members of one search must derive the same plans as on x86-64.
  add_compile_options(-ffp-contract=off -fsigned-char)
  # On ARM, xxHash 0.8.1 otherwise reads through a union, which GCC optimizes into wrong hashes.
  add_compile_definitions(XXH_FORCE_MEMORY_ACCESS=0)
  # GCC 12 reports ABI changes since GCC 10, and uninitialized reads of a std::variant's alternative.
  add_compile_options(-Wno-psabi -Wno-error=maybe-uninitialized)
  # The kernels keep vectors in arrays and members, which SVE's types do not allow, so NEON is the
  # only target. Highway's NEON types need `+crypto`, although no kernel has such an instruction.
  add_compile_options(-march=armv8-a+crypto -DHWY_COMPILE_ONLY_STATIC)
endif()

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
