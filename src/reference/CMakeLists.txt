neroli_add_module(reference DEPENDS neroli_puzzle Threads::Threads
                  TEST_DEPENDS neroli_puzzle_generator)
