// Whether this host can run and move processes, found out by trying.
#pragma once

#include <string>
#include <vector>

namespace ferry::image {

struct Finding {
  std::string subject;
  bool ok = false;
  std::string detail;  // if not ok, with what to change
};

std::vector<Finding> check_host();

}  // namespace ferry::image
