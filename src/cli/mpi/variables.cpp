#include "cli/mpi/variables.h"

#include <fmt/core.h>

namespace ferry::cli::mpi {

Variables::Variables(const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    const std::size_t equals = assignment.find('=');
    if (equals == std::string::npos) continue;
    values_[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
}

std::vector<std::string> Variables::assignments() const {
  std::vector<std::string> result;
  result.reserve(values_.size());
  for (const auto& [name, value] : values_) result.push_back(fmt::format("{}={}", name, value));
  return result;
}

std::optional<std::string> Variables::find(const std::string& name) const {
  const auto found = values_.find(name);
  if (found == values_.end()) return std::nullopt;
  return found->second;
}

void Variables::prepend(const std::string& name, const std::string& item) {
  std::string& list = values_[name];
  list = list.empty() ? item : fmt::format("{}:{}", item, list);
}

void Variables::remove_prefixed(const std::string& prefix) {
  std::erase_if(values_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

}  // namespace ferry::cli::mpi
