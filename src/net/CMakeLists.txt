ferry_library(net USES ferry_protocol OpenSSL::SSL)
