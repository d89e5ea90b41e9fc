ferry_library(link USES ferry_base)
