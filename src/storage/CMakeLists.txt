neroli_add_module(storage DEPENDS neroli_jobs SQLite::SQLite3 spdlog::spdlog)
if(TARGET storage_test)
  target_link_options(storage_test PRIVATE LINKER:--wrap=fsync,--wrap=pread,--wrap=fstat)
endif()
