ferry_library(scheduler USES ferry_net ferry_image)
