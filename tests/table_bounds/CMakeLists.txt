neroli_add_module(table_bounds DEPENDS neroli_puzzle neroli_reference neroli_puzzle_generator
                  TEST_DEPENDS neroli_search neroli_move_generation)
