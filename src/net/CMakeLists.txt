find_library(GCRYPT gcrypt REQUIRED)
ferry_library(net USES ferry_protocol OpenSSL::SSL ${GCRYPT})
