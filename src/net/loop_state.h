// Keeps Asio out of other headers, because it is slow to compile. Only net/ includes this header.
#pragma once

#include <asio/io_context.hpp>
#include <deque>
#include <map>
#include <string>

#include "net/loop.h"
#include "net/name_cache.h"

namespace ferry::net {

struct Loop::State {
  explicit State(Loop& loop) : names(loop) {}

  asio::io_context context;
  NameCache names;
  std::map<std::string, std::weak_ptr<void>> mss_clamped_paths;  // by address
  std::deque<std::uint64_t> signs_of_life;  // the latest that have not been taken; see echo.h
};

}  // namespace ferry::net
