neroli_add_module(client DEPENDS neroli_http nlohmann_json::nlohmann_json)
