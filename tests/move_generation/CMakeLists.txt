neroli_add_module(move_generation DEPENDS neroli_puzzle
                  TEST_DEPENDS neroli_search neroli_reference neroli_puzzle_generator)
