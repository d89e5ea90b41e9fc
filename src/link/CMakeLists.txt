ferry_library(link USES ferry_protocol ${CMAKE_DL_LIBS})
find_package(PkgConfig REQUIRED)
pkg_check_modules(VERBS REQUIRED libibverbs)  # for its headers alone
target_include_directories(ferry_link SYSTEM PRIVATE ${VERBS_INCLUDE_DIRS})
# Prefetching for a write, which the x86-64 processors without it take as no operation.
target_compile_options(ferry_link PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mprfchw>)
