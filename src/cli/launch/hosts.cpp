#include "cli/launch/hosts.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/hostlist.h"
#include "base/text.h"
#include "net/socket.h"

namespace ferry::cli {
namespace {

constexpr std::uint32_t first_unprivileged_port = 1024;
constexpr std::uint32_t slots_max = 1'000'000;
constexpr std::size_t hosts_max = 100'000;

Result<std::uint32_t> parse_slots(std::string_view text) {
  const auto slots = parse_number<std::uint32_t>(text);
  if (slots && *slots > 0 && *slots <= slots_max) return *slots;
  return fail("slots must be a number from 1 to {}, not '{}'", slots_max, text);
}

Result<std::uint16_t> parse_port(std::string_view text, Ports ports) {
  if (ports == Ports::none) return fail("port {} is of use only with --launcher none", text);
  if (const auto port = parse_number<std::uint16_t>(text); port > 0) return *port;
  return fail("a port must be a number from 1 to 65535, not '{}'", text);
}

// Names reach ssh's command line, so none may look like an option or hold anything odd.
Result<std::string> checked_name(std::string_view name) {
  const auto allowed = [](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 ||
           std::string_view("-._").find(letter) != std::string_view::npos;
  };
  if (name.empty() || name.starts_with('-') || !std::ranges::all_of(name, allowed)) {
    return fail("'{}' is no name: it may have letters, digits, '.', '_' and '-'", name);
  }
  return std::string(name);
}

// [USER@]HOST[:PORT][:SLOTS]
Result<Host> parse_entry(std::string_view entry, Ports ports) {
  Host host;
  if (const std::size_t at = entry.find('@'); at != entry.npos) {
    host.user = FERRY_TRY(checked_name(entry.substr(0, at)));
    entry.remove_prefix(at + 1);
  }
  const std::vector<std::string_view> fields = split(entry, ":");
  const auto colons = static_cast<std::size_t>(std::ranges::count(entry, ':'));
  if (fields.size() != colons + 1 || colons > 2) {
    return fail("expected HOST, HOST:SLOTS or HOST:PORT:SLOTS, found '{}'", entry);
  }
  host.address = {FERRY_TRY(checked_name(fields[0])),
                  ports == Ports::allowed ? default_agent_port : std::uint16_t{0}};
  const bool has_port =
      colons == 2 || (colons == 1 && ports == Ports::allowed &&
                      parse_number<std::uint32_t>(fields[1]) >= first_unprivileged_port);
  if (has_port) host.address.port = FERRY_TRY(parse_port(fields[1], ports));
  if (colons > (has_port ? 1 : 0)) host.slots = FERRY_TRY(parse_slots(fields.back()));
  return host;
}

Result<> apply_setting(Host& host, std::string_view key, std::string_view value, Ports ports) {
  if (key == "slots" || key == "cpu" || key == "count") {
    host.slots = value == "0" ? 0 : FERRY_TRY(parse_slots(value));
  } else if (key == "max_slots" || key == "max-slots") {
    host.slots = host.slots.value_or(FERRY_TRY(parse_slots(value)));
  } else if (key == "port") {
    host.address.port = FERRY_TRY(parse_port(value, ports));
  } else if (key == "name") {
    host.name = FERRY_TRY(checked_name(value));
  } else if (key == "user" || key == "username") {
    host.user = FERRY_TRY(checked_name(value));
  } else {
    return fail("expected slots=, max_slots=, port=, name= or user=, found '{}'", key);
  }
  return {};
}

// A list, and then settings for all its hosts.
Result<> parse_line(std::string_view line, Ports ports, std::vector<Host>& hosts) {
  const std::vector<std::string_view> words = split(line, " \t\r=");
  if (words.empty()) return {};
  const std::vector<std::string> entries = FERRY_TRY(expand_hostlist(words[0]));
  if (hosts.size() + entries.size() > hosts_max) return fail("there are over {} hosts", hosts_max);
  for (const std::string& entry : entries) {
    Host host = FERRY_TRY(parse_entry(entry, ports));
    for (std::size_t key = 1; key < words.size(); key += 2) {
      FERRY_TRY(
          apply_setting(host, words[key], key + 1 < words.size() ? words[key + 1] : "", ports));
    }
    if (host.slots != 0U) hosts.push_back(std::move(host));
  }
  return {};
}

std::vector<Host> merge_repeats(const std::vector<Host>& namings) {
  std::vector<Host> hosts;
  std::map<std::string, std::size_t> places;
  for (const Host& naming : namings) {
    const auto [place, is_new] = places.emplace(net::to_string(naming.address), hosts.size());
    if (is_new) {
      hosts.push_back(naming);
    } else {
      std::optional<std::uint32_t>& slots = hosts[place->second].slots;
      slots = std::min(slots.value_or(1) + naming.slots.value_or(1), slots_max);
    }
    const auto index = static_cast<std::size_t>(&naming - namings.data());
    hosts[place->second].namings.push_back({index, naming.slots.value_or(1)});
  }
  for (Host& host : hosts) {
    if (hosts.size() < namings.size()) {
      host.slots = host.slots.value_or(1);
    } else {
      host.namings.clear();
    }
  }
  return hosts;
}

// A node is named after its host, and its port too where one host has several agents.
Result<std::vector<Host>> into_nodes(const std::vector<Host>& namings) {
  std::vector<Host> hosts = merge_repeats(namings);
  if (hosts.empty()) return fail("it names no host");
  std::map<std::string, std::size_t> agents_on;
  for (const Host& host : hosts) ++agents_on[host.address.host];
  std::set<std::string> names;
  for (Host& host : hosts) {
    const bool alone = agents_on[host.address.host] == 1;
    if (host.name.empty()) host.name = alone ? host.address.host : net::to_string(host.address);
    if (!names.insert(host.name).second) return fail("two nodes are named {}", host.name);
  }
  return hosts;
}

}  // namespace

Result<std::vector<Host>> parse_host_list(std::string_view list, Ports ports) {
  std::vector<Host> namings;
  FERRY_TRY(parse_line(list, ports, namings));
  return into_nodes(namings);
}

Result<Host> parse_one_host(std::string_view word, Ports ports) {
  const std::vector<Host> hosts = FERRY_TRY(parse_host_list(word, ports));
  if (hosts.size() == 1) return hosts.front();
  return fail("'{}' names {} hosts; name one", word, hosts.size());
}

Result<std::vector<Host>> parse_host_file(std::string_view text, Ports ports) {
  std::vector<Host> namings;
  for (const std::string_view line : split(text, "\r\n")) {
    const Result<> parsed = parse_line(line.substr(0, line.find('#')), ports, namings);
    if (parsed) continue;
    return fail("line {}: {}", 1 + std::count(text.begin(), line.begin(), '\n'),
                parsed.error().message);
  }
  return into_nodes(namings);
}

}  // namespace ferry::cli
