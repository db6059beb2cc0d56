neroli_add_module(lockstep_search DEPENDS neroli_engine neroli_simulation
                  TEST_DEPENDS neroli_reference)

add_executable(balance_benchmark main.cc)
target_link_libraries(balance_benchmark PRIVATE neroli_lockstep_search CLI11::CLI11)
