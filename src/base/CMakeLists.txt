ferry_library(base USES fmt::fmt-header-only Threads::Threads)
target_compile_definitions(ferry_base PUBLIC FERRY_VERSION="${PROJECT_VERSION}")
