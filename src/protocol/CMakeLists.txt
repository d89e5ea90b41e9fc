ferry_library(protocol USES ferry_base PRECOMPILE <protocol/view.h>)
ferry_compile_in_batches(ferry_protocol)
