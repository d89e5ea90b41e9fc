ferry_library(cli USES ferry_agent EXCEPT "^main.cpp$")

add_executable(ferry main.cpp)
target_link_libraries(ferry PRIVATE ferry_cli)
set_target_properties(ferry PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_BIN_DIR})
