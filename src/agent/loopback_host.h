// The place at which a loopback address means something: one network namespace of one host.
#pragma once

#include <string>

namespace ferry::agent {

struct LoopbackHost {
  std::string name;
  std::string boot;
  std::string network;

  static LoopbackHost own();
  bool is_own() const;  // or was, before a reboot
};

}  // namespace ferry::agent
