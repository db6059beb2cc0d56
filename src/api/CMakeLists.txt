neroli_add_module(api DEPENDS neroli_node neroli_puzzle neroli_render neroli_web
                              nlohmann_json::nlohmann_json)
target_compile_definitions(neroli_api PRIVATE NEROLI_VERSION="${PROJECT_VERSION}")
