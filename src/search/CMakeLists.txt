neroli_add_module(search DEPENDS neroli_puzzle hwy::hwy protobuf::libprotobuf-lite)
