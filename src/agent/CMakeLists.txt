ferry_library(agent USES ferry_net ferry_image ferry_link)
