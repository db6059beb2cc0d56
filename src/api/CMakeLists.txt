neroli_add_module(api DEPENDS neroli_design neroli_http neroli_jobs neroli_render neroli_web
                              nlohmann_json::nlohmann_json
                  TEST_DEPENDS neroli_simulation)
