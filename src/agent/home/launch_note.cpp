#include "agent/home/launch_note.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/log.h"
#include "image/files/sync.h"
#include "protocol/ledger/entries.h"

namespace ferry::agent::home {
namespace {

// The first line has one of these for each node, so that each changes its own byte. The job's
// record follows.
constexpr char first_node = 'f';
constexpr char spare = 's';
constexpr char struck = '-';

constexpr const char* launch_extension = ".nodes";

std::string path_of(JobId job) {
  return fmt::format("{}/launch-{}.{}{}", records_directory(), format_job_id(job), command_writer,
                     launch_extension);
}

bool is_all_struck(std::string_view text) {
  return text.find_first_not_of(struck) == text.find('\n');
}

struct Marked {
  std::string marks;
  Record record;
};

std::optional<Marked> read_note(const std::string& path) {
  const std::string text = read_own_file(path).value_or("");
  const std::size_t count = text.find('\n');
  const Result<Record> record = parse_record(text.substr(count + 1));
  if (!record || record->nodes.size() != count) return std::nullopt;
  return Marked{text.substr(0, count), *record};
}

Result<> write_note(const Marked& note) {
  FERRY_TRY(make_private_directories(records_directory()));
  return replace_file(path_of(note.record.job), note.marks + '\n' + to_text(note.record));
}

// The job goes on after this, and a loss of power must not leave the note empty.
Result<> rewrite_note(const Marked& note) {
  FERRY_TRY(write_note(note));
  return image::sync_files({path_of(note.record.job), records_directory()});
}

// A first node's log goes with its machine. Then only the others can tell where its files are.
void take_machines(const std::vector<protocol::NodeSpec>& nodes, Marked& note) {
  std::vector<protocol::NodeSpec>& known = note.record.nodes;
  for (NodeId node = 0; node < std::min(nodes.size(), known.size()); ++node) {
    if (note.marks[node] == first_node && nodes[node].supersedes(known[node]))
      std::ranges::replace(note.marks, spare, first_node);
  }
  if (!protocol::ledger::take_later_machines(nodes, known)) return;
  if (const Result<> written = rewrite_note(note); !written)
    log_warning("files: `ferry recover` may need --host: {}", written.error().message);
}

// A contact has no user names.
std::vector<protocol::NodeSpec> machines_in_contact(const Record& record) {
  Contact contact{.credentials = {.job = record.job}, .nodes = record.nodes};
  contact.learn_from_file();
  for (NodeId node = 0; node < record.nodes.size(); ++node)
    contact.nodes[node].user = record.nodes[node].user;
  return contact.nodes;
}

}  // namespace

bool needs_launch_note(const protocol::JobSpec& spec) {
  return spec.node_count() > 1 && !spec.native &&
         spec.agents.launcher != protocol::Launcher::stand_in;
}

Result<> write_launch_note(const protocol::JobSpec& spec) {
  std::string marks(spec.node_count(), spare);
  for (const NodeId node : spec.first_nodes) marks[node] = first_node;
  FERRY_TRY(write_note({marks, record_of(spec)}));
  remove_expired_logs(command_writer, launch_extension);
  return {};
}

void remove_launch_note(JobId job) {
  unlink(path_of(job).c_str());
}

bool strike_from_launch_note(JobId job, const std::vector<NodeId>& nodes) {
  const Result<Fd> file = open_file(path_of(job), O_RDWR | O_NONBLOCK);
  if (!file) return false;
  for (const NodeId node : nodes) std::ignore = pwrite(file->get(), &struck, 1, node);
  if (read_to_end(file->get()).map(is_all_struck) == true) remove_launch_note(job);
  return true;
}

void update_launch_note(JobId job, const std::vector<protocol::NodeSpec>& nodes) {
  if (std::optional<Marked> note = read_note(path_of(job))) take_machines(nodes, *note);
}

Result<bool> add_to_launch_note(const Record& record, NodeId holder) {
  const std::optional<Marked> found = read_note(path_of(record.job));
  Marked note = found.value_or(Marked{std::string(record.nodes.size(), struck), record});
  take_machines(record.nodes, note);
  if (note.marks.at(holder) != struck) return false;
  note.marks[holder] = spare;
  FERRY_TRY(rewrite_note(note));
  return !found;
}

// The clients of a file server may each have missed another's byte, and so have left the note.
std::vector<LaunchNote> read_launch_notes() {
  std::vector<LaunchNote> notes;
  for (const std::string& path :
       list_files({}, launch_extension).value_or(std::vector<std::string>())) {
    std::optional<Marked> found = read_note(path);
    if (!found) continue;
    if (is_all_struck(found->marks)) {
      remove_launch_note(found->record.job);
      continue;
    }
    for (const Result<Record>& record : read_records(found->record.job)) {
      if (record) take_machines(record->nodes, *found);
    }
    take_machines(machines_in_contact(found->record), *found);
    LaunchNote& note = notes.emplace_back(found->record);
    for (NodeId node = 0; node < found->marks.size(); ++node) {
      if (found->marks[node] == first_node) note.unheard_first_nodes.push_back(node);
    }
  }
  return notes;
}

}  // namespace ferry::agent::home
