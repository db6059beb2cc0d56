function(add_page_test name script)
  neroli_add_python_test(${name} ${script})
  set_tests_properties(
    ${name} PROPERTIES RESOURCE_LOCK loopback_ports
    ENVIRONMENT_MODIFICATION PYTHONPATH=set:${PROJECT_SOURCE_DIR}/tests/cli)
endfunction()

foreach(topic access action board conversion drawing host_name job options phone reuse roles rules
              selection sign_out storage table text tls)
  add_page_test(page_${topic} ${topic}_test.py)
  add_page_test(firefox_${topic} ${topic}_test.py)
  set_property(TEST firefox_${topic} PROPERTY LABELS ci_firefox)
  set_property(TEST firefox_${topic} APPEND PROPERTY ENVIRONMENT NEROLI_GECKODRIVER=geckodriver)
endforeach()
