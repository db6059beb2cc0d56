neroli_add_python_test(openapi_test openapi_test.py OpenApiTest)
neroli_add_python_test(bulk_reply_test openapi_test.py BulkReplyTest SlowReaderTest)
neroli_add_python_test(metrics_format_test openapi_test.py MetricsFormatTest)
set_tests_properties(openapi_test bulk_reply_test metrics_format_test
                     PROPERTIES RESOURCE_LOCK loopback_ports)
