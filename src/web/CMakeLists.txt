find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
set(page_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB_RECURSE url_paths CONFIGURE_DEPENDS RELATIVE ${page_directory} ${page_directory}/*.*)
list(TRANSFORM url_paths PREPEND ${page_directory}/ OUTPUT_VARIABLE page_files)
list(APPEND url_paths chart.min.js)
list(APPEND page_files ${CHART_JS})

set(embed_script ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake)
set(embedded_files ${CMAKE_BINARY_DIR}/generated/web/embedded_files.inc)
add_custom_command(
  OUTPUT ${embedded_files}
  COMMAND ${CMAKE_COMMAND} -DOUTPUT_FILE=${embedded_files} "-DINPUT_FILES=${page_files}"
          "-DURL_PATHS=${url_paths}" -P ${embed_script}
  DEPENDS ${page_files} ${embed_script}
  VERBATIM)

neroli_add_module(web GENERATED_SOURCES ${embedded_files})
