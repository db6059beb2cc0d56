neroli_add_module(base DEPENDS fmt::fmt spdlog::spdlog PkgConfig::isal)
