// Chooses the provider and the library from the job's variables and from sysfs, and loads nothing.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/result.h"

namespace ferry::link::fabric {

constexpr const char* provider_variable = "FERRY_FABRIC_PROVIDER";

// Gives the value of one of the job's variables, or null.
using FindVariable = std::function<const char*(const char*)>;

struct Settings {
  std::string provider;  // in libfabric's form, such as "tcp;ofi_rxm"
  std::filesystem::path library;
  FindVariable find_variable;

  // The provider without the layers above it, such as "tcp".
  std::string core_provider() const { return provider.substr(0, provider.find(';')); }

  // What the link's libfabric sees in place of the environment.
  std::optional<std::string> variable(const char* name) const;
};

// The provider is the named one, or else that of the node's card. Unless `is_required`, it must be
// one that ferry knows. The error's number is ENODEV if none is named and the node has no card.
Result<Settings> choose_settings(FindVariable find_variable, bool is_required,
                                 const std::filesystem::path& sysfs = "/sys");

}  // namespace ferry::link::fabric
