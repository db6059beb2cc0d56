add_executable(search_benchmark main.cc)
target_link_libraries(search_benchmark PRIVATE neroli_depth_step neroli_puzzle CLI11::CLI11
                                               nlohmann_json::nlohmann_json)
