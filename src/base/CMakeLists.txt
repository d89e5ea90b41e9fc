ferry_library(base USES ferry_fmt Threads::Threads)
target_compile_definitions(ferry_base PUBLIC FERRY_VERSION="${PROJECT_VERSION}")
