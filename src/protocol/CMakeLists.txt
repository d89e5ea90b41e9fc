ferry_library(protocol USES ferry_base PRECOMPILE <protocol/view.h>)
ferry_compile_in_batches(ferry_protocol)
# So that the preloaded library takes from a batch only what it calls.
target_compile_options(ferry_protocol PRIVATE -ffunction-sections -fdata-sections)
