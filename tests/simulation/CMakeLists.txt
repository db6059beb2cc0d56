neroli_add_module(cluster_simulation DEPENDS neroli_cluster neroli_engine neroli_simulation
                                             neroli_puzzle_generator neroli_reference)
target_include_directories(neroli_cluster_simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(neroli_cluster_simulation
                           PRIVATE NEROLI_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_executable(simulate_cluster main.cc)
target_link_libraries(simulate_cluster PRIVATE neroli_cluster_simulation CLI11::CLI11)

neroli_add_python_test(simulation_seeds run_seeds.py $<TARGET_FILE:simulate_cluster> 1 1000
                       --require-probes)
set_tests_properties(simulation_seeds PROPERTIES TIMEOUT 2400 PROCESSORS 8 COST 1000)
add_test(NAME simulation_600_nodes COMMAND simulate_cluster 2 --nodes 600)
add_test(NAME simulation_1000_nodes COMMAND cluster_simulation_test --gtest_also_run_disabled_tests
                                            --gtest_filter=DISABLED_NodeCounts/*)
set_tests_properties(simulation_1000_nodes PROPERTIES LABELS ci_faults COST 1000 TIMEOUT 2400)
add_test(NAME simulation_wide_partial_cut
         COMMAND cluster_simulation_test --gtest_also_run_disabled_tests
                 --gtest_filter=WidePartialCutTest.*)
set_tests_properties(simulation_wide_partial_cut PROPERTIES LABELS ci_faults COST 500 TIMEOUT 2400)
