ferry_library(image USES ferry_base)
