neroli_add_module(puzzle DEPENDS neroli_base Boost::headers nlohmann_json::nlohmann_json
                                 tomlplusplus::tomlplusplus ${CSV_SHARED_LIBRARY})
