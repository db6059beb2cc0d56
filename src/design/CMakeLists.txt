neroli_add_module(design DEPENDS neroli_search neroli_jobs
                  TEST_DEPENDS neroli_puzzle_generator neroli_simulation)
