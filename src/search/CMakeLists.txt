neroli_add_module(search DEPENDS neroli_base hwy::hwy hwy::hwy_contrib protobuf::libprotobuf-lite)
