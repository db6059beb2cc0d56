neroli_add_module(engine DEPENDS neroli_design neroli_jobs ${ZSTD_LIBRARY}
                  TEST_DEPENDS neroli_simulation neroli_puzzle_generator)
