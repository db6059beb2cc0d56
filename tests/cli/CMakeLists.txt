foreach(name IN ITEMS bench cluster failover offline published solve ssh)
  neroli_add_python_test(cli_${name} ${name}_test.py)
endforeach()
