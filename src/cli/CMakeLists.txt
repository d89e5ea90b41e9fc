ferry_library(cli USES ferry_agent)
