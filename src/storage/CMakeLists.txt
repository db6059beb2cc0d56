neroli_add_module(storage DEPENDS neroli_jobs SQLite::SQLite3 spdlog::spdlog)
