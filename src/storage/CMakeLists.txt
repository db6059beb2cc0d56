neroli_add_module(storage DEPENDS neroli_cluster neroli_runtime SQLite::SQLite3 spdlog::spdlog)
