#include "cli/keep/logins.h"

#include <sys/utsname.h>

#include <algorithm>
#include <cstring>

#include "cli/rejoin/seats.h"
#include "cli/script/job_shape.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

bool is_node_of_script(const std::string& name) {
  const auto nodes = scheduler::own_nodes(std::nullopt);
  return nodes && std::ranges::count(*nodes, name, &scheduler::AllocatedNode::name) > 0;
}

// A host of another domain may be named like a node.
std::string without_own_domain(const std::string& name) {
  utsname own{};
  const char* const domain = uname(&own) == 0 ? std::strchr(own.nodename, '.') : nullptr;
  if (domain == nullptr || !name.ends_with(domain)) return name;
  return name.substr(0, name.size() - std::strlen(domain));
}

}  // namespace

std::optional<std::size_t> find_destination(std::span<const std::string> words) {
  constexpr std::string_view letters_with_value = "BbcDEeFIiJLlmOoPpQRSWw";
  for (std::size_t index = 1; index < words.size(); ++index) {
    const std::string& word = words[index];
    if (!word.starts_with('-')) return index;
    if (word.find_first_of(letters_with_value) == word.size() - 1) ++index;
  }
  return std::nullopt;
}

Result<std::vector<std::string>> direct_login(std::vector<std::string> words) {
  const std::optional<std::size_t> index = find_destination(words);
  if (!index) return words;
  std::string& destination = words[*index];
  const std::size_t start = destination.rfind('@') + 1;
  std::string name = destination.substr(start);
  if (!is_node_of_script(name)) name = without_own_domain(name);
  if (!is_node_of_script(name)) return words;
  if (Result<ShapeNote> note = ShapeNote::open();
      note && note->is_undecided() && name != scheduler::own_node_name())
    note->keep_whole("the script has logged in to " + name);
  if (scheduler::allocation_of_ferry_sbatch().empty()) return words;
  destination.replace(start, name.size(), FERRY_TRY(use_machine_of_role(name)));
  return words;
}

}  // namespace ferry::cli
