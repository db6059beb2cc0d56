neroli_add_module(search DEPENDS neroli_puzzle hwy::hwy hwy::hwy_contrib protobuf::libprotobuf-lite)
