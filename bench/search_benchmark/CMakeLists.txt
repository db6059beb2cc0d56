neroli_add_module(local_search DEPENDS neroli_search
                  TEST_DEPENDS neroli_reference neroli_puzzle_generator)

add_executable(search_benchmark main.cc)
target_link_libraries(search_benchmark PRIVATE neroli_local_search neroli_puzzle CLI11::CLI11
                                               nlohmann_json::nlohmann_json)
target_include_directories(search_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
