ferry_library(cli USES ferry_agent EXCEPT "^(main|script/hook/hook).cpp$" PRECOMPILE <base/json.h> <cli/status/inquiry.h>)
ferry_compile_in_batches(ferry_cli)

# spdlog is compiled in from its headers, like fmt, so that nodes need neither installed.
find_package(spdlog 1.10 REQUIRED)
target_include_directories(ferry_cli SYSTEM PRIVATE
  $<TARGET_PROPERTY:spdlog::spdlog_header_only,INTERFACE_INCLUDE_DIRECTORIES>)
set_property(SOURCE logging/logging.cpp PROPERTY COMPILE_DEFINITIONS SPDLOG_FMT_EXTERNAL)
if(FERRY_SANITIZE)
  set_property(SOURCE logging/logging.cpp APPEND PROPERTY COMPILE_DEFINITIONS FERRY_SANITIZED)
endif()

# Every program of a script loads this, so it needs nothing but the C library.
add_library(ferry-script MODULE script/hook/hook.cpp ../image/guest/sanitizer_options.cpp)
target_include_directories(ferry-script PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(ferry-script PRIVATE -fno-exceptions -fvisibility=hidden)
target_link_options(ferry-script PRIVATE -static-libstdc++ -static-libgcc LINKER:--as-needed,-z,defs)
set_target_properties(ferry-script PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${FERRY_LIB_DIR})

add_executable(ferry main.cpp)
target_link_libraries(ferry PRIVATE ferry_cli)
add_dependencies(ferry ferry-script)
# The module of an older compiler puts its own runtime on LD_LIBRARY_PATH.
if(NOT FERRY_SANITIZE)
  target_link_options(ferry PRIVATE -static-libstdc++ -static-libgcc)
endif()
set_target_properties(ferry PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_BIN_DIR})
