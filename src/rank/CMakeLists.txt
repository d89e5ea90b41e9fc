ferry_library(rank USES ferry_protocol ferry_link)
