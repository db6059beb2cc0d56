neroli_add_module(render DEPENDS neroli_puzzle Boost::headers)
set_source_files_properties(
  pdf_canvas.cc PROPERTIES COMPILE_DEFINITIONS
  "NEROLI_HARU_LIBRARY=\"${HARU_LIBRARY_NAME}\";NEROLI_DEFAULT_FONT=\"${BOOKLET_FONT}\"")
