ferry_library(protocol USES ferry_base)
