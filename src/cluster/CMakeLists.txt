neroli_add_module(cluster DEPENDS neroli_jobs spdlog::spdlog)
