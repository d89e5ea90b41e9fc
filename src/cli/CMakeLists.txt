ferry_library(cli USES ferry_agent EXCEPT "^main.cpp$" PRECOMPILE <base/json.h> <cli/status/inquiry.h>)
ferry_compile_in_batches(ferry_cli)

# spdlog is compiled in from its headers, like fmt, so that nodes need neither installed.
find_package(spdlog 1.10 REQUIRED)
target_include_directories(ferry_cli SYSTEM PRIVATE
  $<TARGET_PROPERTY:spdlog::spdlog_header_only,INTERFACE_INCLUDE_DIRECTORIES>)
set_property(SOURCE logging/logging.cpp PROPERTY COMPILE_DEFINITIONS SPDLOG_FMT_EXTERNAL)
if(FERRY_SANITIZE)
  set_property(SOURCE logging/logging.cpp APPEND PROPERTY COMPILE_DEFINITIONS FERRY_SANITIZED)
endif()

add_executable(ferry main.cpp)
target_link_libraries(ferry PRIVATE ferry_cli)
# The module of an older compiler puts its own runtime on LD_LIBRARY_PATH.
if(NOT FERRY_SANITIZE)
  target_link_options(ferry PRIVATE -static-libstdc++ -static-libgcc)
endif()
set_target_properties(ferry PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_BIN_DIR})
