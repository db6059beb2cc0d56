file(GLOB model_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/spec/*.pml)
# The other models include this file.
list(FILTER model_paths EXCLUDE REGEX "/node_sets\\.pml$")
foreach(model_path IN LISTS model_paths)
  cmake_path(GET model_path STEM model)
  neroli_add_python_test(spin_${model} ../../spec/check_models.py ${model})
endforeach()
