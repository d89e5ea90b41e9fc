#include "image/files/tree_claims.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/random.h"
#include "base/text.h"
#include "image/files/file_decision.h"

namespace ferry::image {
namespace {

constexpr std::string_view prefix = "@ferry-tree-";

// Each takes a descriptor. For further trees, their whole file systems are claimed.
constexpr std::size_t claims_max = 16;

std::string own_prefix() {
  struct stat status{};
  stat("/proc/self/ns/pid", &status);
  return fmt::format("{}{:x}-", prefix, status.st_ino);
}

// One for each directory at or above the tree that exists, the nearest first. A container's paths
// alone say nothing, and the tree may have been made since it was claimed.
std::vector<std::string> keys_of(const std::string& tree) {
  std::vector<std::string> keys;
  for (std::string above = tree;; above = parent_of(above)) {
    if (struct stat status{}; stat(above.c_str(), &status) == 0) {
      keys.push_back(fmt::format("{:x}.{:x}.{:x}", status.st_dev, status.st_ino,
                                 std::hash<std::string>()(tree.substr(above.size()))));
    }
    if (above.size() <= 1) return keys;
  }
}

std::string key_of_file_system(const std::string& key) {
  return key.substr(0, key.find('.'));
}

Fd bind_name(const std::string& name) {
  auto pair = make_socket_pair(SOCK_STREAM);
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = offsetof(sockaddr_un, sun_path) + 1 +
                           name.copy(address.sun_path + 1, sizeof address.sun_path - 1, 1);
  if (!pair || bind(pair->first.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0)
    return {};
  return std::move(pair->first);
}

}  // namespace

std::vector<Fd> claim_trees(const std::set<std::string>& trees) {
  std::set<std::string> wanted;
  for (const std::string& tree : trees) {
    if (const std::vector<std::string> keys = keys_of(tree); !keys.empty())
      wanted.insert(wanted.size() < claims_max ? keys[0] : key_of_file_system(keys[0]));
  }
  std::vector<Fd> claims;
  claims.reserve(wanted.size());
  for (const std::string& key : wanted)
    claims.push_back(bind_name(fmt::format("{}{:x}-{}", own_prefix(), random_number(), key)));
  return claims;
}

std::optional<std::string> find_claimed_tree(const std::set<std::string>& trees) {
  if (trees.empty()) return std::nullopt;
  const std::string own = own_prefix();
  const std::string sockets = read_file("/proc/net/unix").value_or("");
  std::set<std::string_view> claimed;
  for (const std::string_view line : split(sockets, "\n")) {
    if (line.find(prefix) != line.npos && line.find(own) == line.npos)
      claimed.insert(line.substr(line.rfind('-') + 1));
  }
  if (claimed.empty()) return std::nullopt;
  for (const std::string& tree : trees) {
    const std::vector<std::string> keys = keys_of(tree);
    if (!keys.empty() && claimed.contains(key_of_file_system(keys[0]))) return tree;
    for (const std::string& key : keys) {
      if (claimed.contains(key)) return tree;
    }
  }
  return std::nullopt;
}

}  // namespace ferry::image
