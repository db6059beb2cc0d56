neroli_add_module(depth_step DEPENDS neroli_search
                  TEST_DEPENDS neroli_reference neroli_puzzle_generator)
target_include_directories(neroli_depth_step PUBLIC ${PROJECT_SOURCE_DIR})
