find_library(GCRYPT gcrypt REQUIRED)
ferry_library(net USES ferry_protocol OpenSSL::SSL ${GCRYPT})
ferry_compile_in_batches(ferry_net bulk_stream.cpp path_stall.cpp)
