// Asio stays behind this header, which only net/ includes: it is slow to compile.
#pragma once

#include <asio/io_context.hpp>

#include "net/loop.h"

namespace ferry::net {

struct Loop::State {
  asio::io_context context;
};

}  // namespace ferry::net
