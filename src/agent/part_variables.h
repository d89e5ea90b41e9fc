// The variables of a part of the job, for code that would otherwise call getenv.
#pragma once

#include "protocol/job_spec.h"

namespace ferry::agent {

// The function gives a variable's value, or null. It must not outlast `part`.
inline auto variables_of(const protocol::Part& part) {
  return [&part](const std::string& name) -> const char* {
    for (const std::string& entry : part.environment) {
      if (entry.starts_with(name + "=")) return entry.c_str() + name.size() + 1;
    }
    return nullptr;
  };
}

}  // namespace ferry::agent
