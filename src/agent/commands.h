// Requests from `ferry status`, `ferry drain` and the like, each on a connection of its own.
#pragma once

#include <list>
#include <map>

#include "net/connection.h"

namespace ferry::agent {

// Where to answer, for as long as the command stays connected.
using Caller = std::weak_ptr<net::Connection>;

class Commands {
 public:
  template <class Request>
  void subscribe(net::Topic topic, std::function<void(Caller, Request)> handle) {
    subscribers_[topic] = [handle](Caller caller, ByteView bytes) {
      if (auto request = decode<Request>(bytes)) handle(caller, std::move(*request));
    };
  }

  void adopt(std::shared_ptr<net::Connection> connection);

 private:
  std::map<net::Topic, std::function<void(Caller, ByteView)>> subscribers_;
  std::list<std::shared_ptr<net::Connection>> connections_;
};

}  // namespace ferry::agent
