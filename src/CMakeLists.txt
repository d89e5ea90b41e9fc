# Hardening, for all that is installed. The examples and test programs are built as users build theirs.
# No -fcf-protection: a move does not restore a shadow stack.
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-fstack-protector-strong;-fstack-clash-protection>")
add_link_options(LINKER:-z,relro,-z,now,-z,noexecstack)
# Fortified functions need the optimiser, and they bypass the sanitizers' own checks.
if(NOT FERRY_SANITIZE)
  add_compile_options("$<$<NOT:$<CONFIG:Debug>>:-U_FORTIFY_SOURCE;-D_FORTIFY_SOURCE=2>")
endif()

add_library(ferry_fmt STATIC ${PROJECT_SOURCE_DIR}/cmake/fmt.cpp)
target_include_directories(ferry_fmt SYSTEM PUBLIC
  $<TARGET_PROPERTY:fmt::fmt-header-only,INTERFACE_INCLUDE_DIRECTORIES>)

# From the bottom layer up. A layer includes only from those before it.
include(${PROJECT_SOURCE_DIR}/cmake/OlderSystem.cmake)

foreach(layer base protocol link net image rank scheduler agent cli)
  add_subdirectory(${layer})
endforeach()
