#include "image/home/parcel.h"

#include <algorithm>
#include <filesystem>

#include "base/log.h"
#include "image/home/history_file.h"
#include "image/home/neighbours.h"
#include "image/home/store_marks.h"
#include "image/local/changes.h"
#include "image/local/paths.h"
#include "image/local/readable_copy.h"
#include "image/local/staging.h"
#include "image/wire.h"

namespace ferry::image::home {
namespace {

// Another process may change a file between the plan and its step. The next plan keeps both.
constexpr int plans_max = 3;

// On the stream, the recipient speaks first, so that a sender which waits for its turn has nothing
// unread under way. Then, for each root: its record, its versions, and the recipient's requests.
struct Request {
  std::optional<std::vector<std::string>> paths;  // none when the root is done
};

// A list may be longer than a block.
template <class Message>
Result<> send_long(Stream& stream, const Message& message) {
  const Bytes bytes = encode(message);
  FERRY_TRY(send_message<std::uint64_t>(stream, bytes.size()));
  for (ByteView rest = bytes; !rest.empty();) {
    const ByteView block = rest.first(std::min(rest.size(), block_bytes_max));
    FERRY_TRY(send_block(stream, block));
    rest = rest.subspan(block.size());
  }
  return {};
}

template <class Message>
Result<Message> receive_long(Stream& stream) {
  const auto size = FERRY_TRY(receive_message<std::uint64_t>(stream));
  Bytes bytes;
  for (Bytes buffer; bytes.size() < size;)
    std::ranges::copy(FERRY_TRY(receive_block(stream, buffer)), std::back_inserter(bytes));
  return decode<Message>(bytes);
}

struct NamedState {
  std::string path;
  FileState state;
};

Result<> send_states(Stream& stream, const FileStates& states) {
  std::vector<NamedState> list;
  for (const auto& [path, state] : states) list.push_back({path, state});
  return send_long(stream, list);
}

Result<FileStates> receive_states(Stream& stream) {
  FileStates states;
  for (auto& [path, state] : FERRY_TRY(receive_long<std::vector<NamedState>>(stream)))
    states.emplace_hint(states.end(), std::move(path), state);
  return states;
}

// The files that have not changed have the first node's inode numbers, which cannot show their
// links to the others. A directory's time does not count as a change, and so may be outdated too.
Result<> refresh(const local::StoredRoot& root, FileStates& states) {
  const auto copy = FERRY_TRY(local::ReadableCopy::open(root));
  for (const local::Directory& directory : copy->tree()) {
    for (const local::Entry& entry : directory.entries) {
      const auto state = states.find(local::joined(directory.path, entry.name));
      if (state == states.end()) continue;
      state->second.inode = entry.status.id.inode;
      if (S_ISDIR(entry.status.mode)) state->second.modified = entry.status.times.modified;
    }
  }
  return {};
}

// The job may have closed a directory to itself. The plan has its true mode.
void open_directories(const std::filesystem::path& top) {
  namespace fs = std::filesystem;
  fs::permissions(top, fs::perms::owner_all, fs::perm_options::add);
  for (const fs::directory_entry& entry : fs::directory_iterator(top)) {
    if (fs::is_directory(entry.symlink_status())) open_directories(entry);
  }
}

Result<SurveyedRoot> survey_root(const local::StoredRoot& stored) {
  SurveyedRoot root{stored, {.before = FERRY_TRY(local::read_origin(stored))}};
  auto& [before, after, ledger] = root.versions;
  root.is_settled = has_mark(stored, StoreMark::settled);
  before.erase(".");
  after = before;
  for (const local::Change& change : FERRY_TRY(local::list_changes(stored))) {
    if (change.path == ".") continue;
    root.has_changes = true;
    root.outdates_files |= change.origin.has_value();
    if (change.now) after[change.path] = *change.now;
    if (!change.now) after.erase(change.path);
  }
  FERRY_TRY(refresh(stored, after));
  std::vector<local::Version> found;
  for (const auto& [path, state] : after) found.push_back(local::version_of(path, state));
  ledger = FERRY_TRY(local::read_ledger(stored));
  ledger.merge(ledger.news_from(std::move(found)));
  return root;
}

Result<> send_root(const SurveyedRoot& root, Stream& stream) {
  FERRY_TRY(send_long(stream, root.stored.record));
  FERRY_TRY(send_states(stream, root.versions.before));
  FERRY_TRY(send_states(stream, root.versions.after));
  FERRY_TRY(send_long(stream, root.versions.ledger.lines()));
  while (const auto paths = FERRY_TRY(receive_long<Request>(stream)).paths) {
    FERRY_TRY(local::send_files(stream, root.stored, {paths->begin(), paths->end()}));
  }
  return {};
}

}  // namespace

Result<Parcel> survey(const std::vector<local::StoredRoot>& roots) {
  Parcel parcel;
  for (const local::StoredRoot& stored : roots) {
    SurveyedRoot root = FERRY_TRY(survey_root(stored));
    if (root.has_changes || !root.versions.before.empty() || !root.versions.ledger.lines().empty())
      parcel.push_back(std::move(root));
  }
  return parcel;
}

Result<> send(const Parcel& parcel, Stream& stream) {
  FERRY_TRY(receive_long<Request>(stream));
  FERRY_TRY(send_message<std::uint64_t>(stream, parcel.size()));
  for (const SurveyedRoot& root : parcel) FERRY_TRY(send_root(root, stream));
  return {};
}

Result<Recipient::Plans> Recipient::receive(const Address& address, Stream& stream) {
  FERRY_TRY(send_long(stream, Request{}));
  Plans plans;
  for (auto left = FERRY_TRY(receive_message<std::uint64_t>(stream)); left > 0; --left) {
    const auto record = FERRY_TRY(receive_long<local::Record>(stream));
    Versions versions{.before = FERRY_TRY(receive_states(stream))};
    versions.after = FERRY_TRY(receive_states(stream));
    versions.ledger =
        local::Ledger(FERRY_TRY(receive_long<std::vector<local::Ledger::Line>>(stream)));
    const Fetch fetch = [&](const auto& paths, const std::string& staging) -> Result<std::string> {
      FERRY_TRY(send_long(stream, Request{paths}));
      for (const std::string& warning :
           FERRY_TRY(local::receive_files(stream, staging, record.root)))
        log_warning("files: {}", warning);
      open_directories(staging + "/tree");
      return staging + "/tree";
    };
    plans[record.root] = FERRY_TRY(update_with_history(address, record, versions, fetch));
    FERRY_TRY(send_long(stream, Request{}));
  }
  return plans;
}

Result<Recipient::Plans> Recipient::take(const Address& address, const Parcel& parcel) {
  Plans plans;
  for (const SurveyedRoot& root : parcel) {
    if (root.is_settled && address.tenure.site == Site::foreign) continue;
    const auto readable = FERRY_TRY(local::ReadableCopy::open(root.stored));
    const Fetch fetch = [&](const auto&, const auto&) { return root.stored.tree(); };
    if (address.tenure.site == Site::foreign)
      FERRY_TRY(tell_neighbours(root.stored, root.versions));
    const Fd lock = FERRY_TRY(local::lock_ledger(root.stored));
    Versions versions = root.versions;
    versions.ledger.merge(FERRY_TRY(local::read_ledger(root.stored)));  // a neighbour's news
    plans[root.stored.record.root] =
        FERRY_TRY(update_with_history(address, root.stored.record, versions, fetch));
  }
  return plans;
}

// Another agent of this node may have taken an earlier copy, or may take a later one.
Result<Plan> Recipient::update_with_history(const Address& address, const local::Record& record,
                                            const Versions& versions, const Fetch& fetch) {
  if (address.history_prefix.empty()) return update_root(address, record, versions, fetch);
  const std::string path = history_path(address.history_prefix, address.first_node, record.root);
  const auto [history, is_new] =
      histories_[address.job].try_emplace({address.first_node, record.root});
  if (is_new) history->second = load_history(path);
  Result<Plan> plan = update_root(address, record, versions, fetch);
  if (plan) save_history(path, history->second);
  return plan;
}

Result<Plan> Recipient::update_root(const Address& address, const local::Record& record,
                                    const Versions& versions, const Fetch& fetch) {
  History& history = histories_[address.job][{address.first_node, record.root}];
  FileStates& own_output = own_output_[address.job][record.root];
  Circumstances circumstances{address.tenure.site,
                              address.tenure.ranks_left,
                              record.started,
                              fmt::format("ferry-{:08x}", address.job >> 32),
                              history,
                              own_output};
  for (const std::string& given : address.tenure.work_directories) {
    if (local::is_within(given, record.root))
      circumstances.work_directories.push_back(local::relative_to(given, record.root));
  }
  for (int attempt = 1;; ++attempt) {
    Plan plan = FERRY_TRY(make_plan(versions, circumstances, real_files_in(record.root)));
    const bool is_idle =
        circumstances.site == Site::kept && plan.steps.empty() && plan.history.changed.empty();
    const Result<Applied> applied = is_idle ? Applied::whole : carry_out(plan, record, fetch);
    if (applied == Applied::whole) {
      history = std::move(plan.history);
      if (address.tenure.site != Site::foreign) own_output = history.written;
      return plan;
    }
    if (!applied && (!applied.error().transient || attempt == plans_max))
      return tl::unexpected(applied.error());
    if (attempt == plans_max) return fail("{} keeps losing the files that come back", record.root);
    if (applied && circumstances.site == Site::kept) circumstances.site = Site::regained;
  }
}

// It syncs even after an empty plan, since an agent that was killed may have done the steps.
Result<Applied> Recipient::carry_out(const Plan& plan, const local::Record& record,
                                     const Fetch& fetch) const {
  Staging staging = FERRY_TRY(Staging::open(record.root));
  const std::vector<std::string> paths = plan.needed_files();
  const std::string files = paths.empty() ? "" : FERRY_TRY(fetch(paths, staging.files()));
  if (!plan.steps.empty()) at_point_("home.staged");
  return apply(plan, record.root, files, std::move(staging), [this] { at_point_("home.step"); });
}

}  // namespace ferry::image::home
