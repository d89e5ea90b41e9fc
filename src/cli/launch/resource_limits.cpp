#include "cli/launch/resource_limits.h"

#include <map>

#include "base/text.h"

namespace ferry::cli {
namespace {

Result<ResourceLimit> parse_resource_limit(std::string_view entry) {
  static const std::map<std::string_view, std::int32_t> resources{
      {"core", RLIMIT_CORE},        {"filesize", RLIMIT_FSIZE},  {"maxmem", RLIMIT_AS},
      {"openfiles", RLIMIT_NOFILE}, {"stacksize", RLIMIT_STACK}, {"maxchildren", RLIMIT_NPROC}};
  const std::size_t colon = entry.find(':');
  const auto resource = resources.find(entry.substr(0, colon));
  const std::string_view value = colon == entry.npos ? "max" : entry.substr(colon + 1);
  const auto soft =
      value == "max" || value == "unlimited" ? RLIM_INFINITY : parse_number<rlim_t>(value);
  if (resource != resources.end() && soft) return ResourceLimit{resource->second, *soft};
  return fail(
      "opal_set_max_sys_limits has '{}'; write core, filesize, maxmem, openfiles, stacksize or "
      "maxchildren, and after a colon a number, max or unlimited",
      entry);
}

}  // namespace

Result<std::vector<ResourceLimit>> parse_resource_limits(std::string_view text) {
  std::vector<ResourceLimit> limits;
  for (const std::string_view entry :
       split(text == "1" ? "openfiles,maxchildren,filesize" : text, ",")) {
    if (entry != "0") limits.push_back(FERRY_TRY(parse_resource_limit(entry)));
  }
  return limits;
}

}  // namespace ferry::cli
