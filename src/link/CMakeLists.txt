ferry_library(link USES ferry_base)
# Prefetching for a write, which the x86-64 processors without it take as no operation.
target_compile_options(ferry_link PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mprfchw>)
