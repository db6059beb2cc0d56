foreach(model job_records shared_write catch_up fencing depth_termination flow_control replay
              step_life)
  neroli_add_python_test(spin_${model} ../../spec/check_models.py ${model})
endforeach()
