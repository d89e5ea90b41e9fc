add_subdirectory(unit)
if(NOT FERRY_SANITIZE)
  add_subdirectory(programs)
endif()
