#include "agent/contact.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "agent/default_home.h"
#include "agent/former_machines.h"
#include "agent/job_key.h"
#include "agent/launcher_addresses.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/json.h"
#include "base/log.h"
#include "base/random.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "net/loopback.h"
#include "protocol/ledger/entries.h"
#include "protocol/release.h"

namespace ferry::agent {
namespace {

std::string to_text(const Contact& contact) {
  Json nodes = Json::array();
  for (const protocol::NodeSpec& node : contact.nodes) {
    nodes.push_back({{"name", node.name},
                     {"host", node.address.host},
                     {"ip", node.address.ip_at_launch},
                     {"port", node.address.port},
                     {"slots", node.slots},
                     {"runs_batch_script", node.runs_batch_script},
                     {"runs_launcher", node.runs_launcher},
                     {"may_lack_no_kill", node.may_lack_no_kill}});
    if (node.under_other_scheduler) nodes.back()["under_other_scheduler"] = true;
    if (node.manages_steps) nodes.back()["manages_steps"] = true;
    if (!node.former.empty()) nodes.back()["former"] = node.former;
  }
  Json json = {{"job", contact.name},
               {"id", format_job_id(contact.credentials.job)},
               {"ticket", contact.credentials.key.ticket().to_hex()},
               {"release", protocol::release_name()},
               {"nodes", nodes}};
  const auto is_at_loopback = [](const protocol::NodeSpec& node) {
    return node.is_vacant() || net::is_loopback_ip(node.address.host) ||
           node.address.host == "localhost";
  };
  if (std::ranges::all_of(contact.nodes, is_at_loopback)) {
    const auto [name, boot, network] = LoopbackHost::own();
    json["loopback_host"] = {{"uname", name}, {"boot", boot}, {"network", network}};
  }
  return to_line(json);
}

// Checks the owner, because a file from another user would send this user's commands to that user's
// agents.
Result<Contact> read_contact(const std::string& path) {
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid()) {
    return fail("{} belongs to another user", path);
  }
  return parse_contact(FERRY_TRY(read_to_end(file.get())));
}

std::string refusal_path(JobId job) {
  return fmt::format("{}/{}.refused", jobs_directory(), format_job_id(job));
}

}  // namespace

std::vector<NodeId> Contact::all_nodes() const {
  std::vector<NodeId> numbers(nodes.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

std::optional<NodeId> Contact::find_node(std::string_view node_name) const {
  const auto node = std::ranges::find(nodes, node_name, &protocol::NodeSpec::name);
  if (node == nodes.end() || node->is_vacant()) return std::nullopt;
  return node - nodes.begin();
}

std::string ferry_home() {
  const char* chosen = std::getenv("FERRY_HOME");
  if (chosen != nullptr && *chosen != '\0') return std::filesystem::absolute(chosen);
  return default_ferry_home();
}

std::string format_job_id(JobId job) {
  return fmt::format("{:016x}", job);
}

Result<Contact> parse_contact(std::string_view text) try {
  const Json json = Json::parse(text);
  Contact contact{.name = json.at("job"), .release = json.value("release", "")};
  contact.credentials.job = parse_number<JobId>(json.at("id").get<std::string>(), 16).value_or(0);
  contact.credentials.key = FERRY_TRY(net::Key::from_hex(json.at("ticket").get<std::string>()));
  contact.credentials.is_ticket = true;
  for (const Json& node : json.at("nodes")) {
    const auto port = parse_number<std::uint16_t>(node.at("port").dump());
    const auto slots = parse_number<std::uint32_t>(node.at("slots").dump());
    if (!port || !slots) return fail("a node's port or slots are out of range");
    contact.nodes.push_back({node.at("name"),
                             {node.at("host"), *port, node.value("ip", "")},
                             *slots,
                             node.value("runs_batch_script", false),
                             node.value("may_lack_no_kill", false)});
    contact.nodes.back().runs_launcher = node.value("runs_launcher", false);
    contact.nodes.back().under_other_scheduler = node.value("under_other_scheduler", false);
    contact.nodes.back().manages_steps = node.value("manages_steps", false);
    if (node.contains("former")) node.at("former").get_to(contact.nodes.back().former);
  }
  if (const auto host = json.find("loopback_host"); host != json.end())
    contact.loopback_host = LoopbackHost{host->at("uname"), host->at("boot"), host->at("network")};
  return contact;
} catch (const Json::exception& error) {
  return fail("{}", error.what());
}

std::string jobs_directory() {
  return ferry_home() + "/jobs";
}

std::string contact_path(JobId job) {
  return fmt::format("{}/{}.json", jobs_directory(), format_job_id(job));
}

Result<> replace_file(const std::string& path, std::string_view text) {
  const std::string draft = fmt::format("{}.{:x}", path, random_number());
  const Fd file = FERRY_TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL));
  if (write_all(file.get(), as_bytes(text)) && rename(draft.c_str(), path.c_str()) == 0) {
    sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);  // no launch waits for a busy disk
    return {};
  }
  auto failure = fail_errno("cannot write {}", path);
  unlink(draft.c_str());
  return failure;
}

Result<bool> write_contact(const Contact& contact) {
  const std::string path = contact_path(contact.credentials.job);
  if (const Result<> made = make_private_directories(jobs_directory()); !made)
    return fail("{}; set FERRY_HOME to a directory in which you can write", made.error().message);
  (void)store_key(contact.credentials);        // or else commands ask an agent
  Result<Contact> found = read_contact(path);  // a loss of power may have left it empty
  const bool is_new = !found;
  if (is_new) FERRY_TRY(replace_file(path, to_text(contact)));
  if (found && protocol::ledger::take_later_machines(contact.nodes, found->nodes))
    FERRY_TRY(replace_file(path, to_text({contact.name, contact.credentials, found->nodes})));
  tie_key_to_contact(contact.credentials.job, path);
  return is_new;
}

bool Contact::learn_from_file() {
  const Result<Contact> found = read_contact(contact_path(credentials.job));
  return found && protocol::ledger::take_later_machines(found->nodes, nodes);
}

void update_contact(const Contact& contact) {
  if (access(contact_path(contact.credentials.job).c_str(), F_OK) != 0) return;
  if (const Result<bool> written = write_contact(contact); !written)
    log_warning("the contact file names a replaced machine: {}", written.error().message);
}

void remove_contact(JobId job) {
  remove_key(job);
  unlink(launcher_addresses_path(job).c_str());
  unlink(contact_path(job).c_str());
  forget_refusal(job);
}

void note_refusal(JobId job) {
  struct stat first{};
  if (stat(refusal_path(job).c_str(), &first) == 0) {
    if (unix_time() - std::chrono::seconds(first.st_mtime) > timeouts::refused_contact)
      remove_contact(job);
  } else if (access(contact_path(job).c_str(), F_OK) == 0) {
    std::ignore = open_file(refusal_path(job), O_WRONLY | O_CREAT);
  }
}

void forget_refusal(JobId job) {
  unlink(refusal_path(job).c_str());
}

std::vector<Contact> read_contacts() {
  remove_keys_without_contact();
  std::vector<Contact> contacts;
  std::error_code no_directory;
  for (const auto& entry : std::filesystem::directory_iterator(jobs_directory(), no_directory)) {
    if (entry.path().extension() != ".json") continue;
    if (auto contact = read_contact(entry.path())) contacts.push_back(std::move(*contact));
  }
  for (Contact& contact : contacts) {
    const JobId job = contact.credentials.job;
    const Result<net::Key> key = load_key(job);
    if (key && key->has_ticket(contact.credentials.key)) contact.credentials = {job, *key};
  }
  return contacts;
}

}  // namespace ferry::agent
