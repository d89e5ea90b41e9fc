#include "image/home/parcel.h"

#include <algorithm>

#include "base/log.h"
#include "image/home/early_copies.h"
#include "image/home/early_links.h"
#include "image/home/heirs.h"
#include "image/home/history_file.h"
#include "image/home/interim_names.h"
#include "image/home/later_stores.h"
#include "image/home/neighbours.h"
#include "image/home/news.h"
#include "image/home/store_marks.h"
#include "image/local/changes.h"
#include "image/local/decoys.h"
#include "image/local/early_list.h"
#include "image/local/neighbours.h"
#include "image/local/paths.h"
#include "image/local/readable_copy.h"
#include "image/local/staging.h"
#include "image/wire.h"

namespace ferry::image::home {
namespace {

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

template <class Value>
struct Named {
  std::string path;
  Value value;
};

template <class Value>
Result<> send_map(Stream& stream, const std::map<std::string, Value>& values) {
  std::vector<Named<Value>> list;
  list.reserve(values.size());
  for (const auto& [path, value] : values) list.push_back({path, value});
  return send_long(stream, list);
}

template <class Value>
Result<std::map<std::string, Value>> receive_map(Stream& stream) {
  std::map<std::string, Value> values;
  for (auto& [path, value] : FERRY_TRY(receive_long<std::vector<Named<Value>>>(stream)))
    values.emplace_hint(values.end(), std::move(path), std::move(value));
  return values;
}

Result<> send_versions(Stream& stream, const Versions& versions) {
  FERRY_TRY(send_long(stream, unix_time()));
  FERRY_TRY(send_map(stream, versions.removal_times));
  FERRY_TRY(send_map(stream, versions.before));
  FERRY_TRY(send_map(stream, versions.after));
  FERRY_TRY(send_long(stream, versions.ledger.lines()));
  FERRY_TRY(send_map(stream, versions.details));
  FERRY_TRY(send_long(stream, versions.is_file));
  FERRY_TRY(send_long(stream, versions.has_changes));
  FERRY_TRY(send_long(stream, versions.is_whole));
  FERRY_TRY(send_map(stream, versions.lineages));
  FERRY_TRY(send_long(stream, versions.was_cut_off));
  FERRY_TRY(send_long(stream, versions.has_had_receipt));
  return send_long(stream, versions.first_mount);
}

Result<Versions> receive_versions(Stream& stream) {
  const Duration senders_time = FERRY_TRY(receive_long<Duration>(stream));
  const Duration skew = unix_time() - senders_time;
  Versions versions{.removal_times = FERRY_TRY(receive_map<Duration>(stream))};
  for (auto& [path, time] : versions.removal_times) time += skew;
  versions.before = FERRY_TRY(receive_map<FileState>(stream));
  versions.after = FERRY_TRY(receive_map<FileState>(stream));
  versions.ledger =
      local::Ledger(FERRY_TRY(receive_long<std::vector<local::Ledger::Line>>(stream)));
  versions.details = FERRY_TRY(receive_map<local::FileDetail>(stream));
  versions.is_file = FERRY_TRY(receive_long<bool>(stream));
  versions.has_changes = FERRY_TRY(receive_long<bool>(stream));
  versions.is_whole = FERRY_TRY(receive_long<bool>(stream));
  versions.lineages = FERRY_TRY(receive_map<local::Lineage>(stream));
  versions.was_cut_off = FERRY_TRY(receive_long<bool>(stream));
  versions.has_had_receipt = FERRY_TRY(receive_long<bool>(stream));
  versions.first_mount = FERRY_TRY(receive_long<std::string>(stream));
  return versions;
}

// Returns one of them. It is an error if the first node has an older version of one.
Result<std::string> find_lost_files(const local::StoredRoot& stored, const FileStates& inventory,
                                    const local::Comparison& found) {
  std::string lost;
  for (const auto& [path, state] : inventory) {
    if (found.now.contains(path)) continue;
    lost = local::joined(stored.tree(), path);
    const auto original = found.origin.find(path);
    if (original != found.origin.end() && !local::have_equal_contents(original->second, state))
      return fail("the job's copy is damaged: {} has been removed since the job ended", lost);
  }
  return lost;
}

// What was written later under a settled file's real name is not the job's, so that file is lost.
void drop_overwritten_files(const FileStates& inventory, local::Comparison& found,
                            SurveyedRoot& root) {
  for (const auto& [path, state] : inventory) {
    const auto now = found.now.find(path);
    if (now == found.now.end() || local::have_equal_contents(now->second, state)) continue;
    found.now.erase(now);
    found.details.erase(path);
    root.overwritten_file = local::joined(root.stored.record.root, path);
    root.has_changes = true;
    root.outdates_files |= found.origin.contains(path);
  }
}

// What the copy has lost since its inventory, the group has not removed.
Result<SurveyedRoot> survey_root(const local::StoredRoot& stored, local::Decoys decoys) {
  const FileStates inventory = read_inventory(stored);
  if (!inventory.empty() && !has_mark(stored, StoreMark::settled))
    set_access_times(stored, inventory, unix_time());  // they were in the future while it waited
  local::Comparison found = FERRY_TRY(local::compare_with_origin(stored, decoys));
  SurveyedRoot root{stored};
  root.is_settled = has_mark(stored, StoreMark::settled);
  root.lost_file = FERRY_TRY(find_lost_files(stored, inventory, found));
  if (const auto decoy = local::find_taken_decoy(stored); decoy && root.lost_file.empty())
    root.lost_file = stored.file(decoy->c_str());
  if (root.is_settled) drop_overwritten_files(inventory, found, root);
  std::vector<local::Version> present;
  for (const auto& [path, state] : inventory) {
    if (found.now.contains(path)) continue;
    found.origin.erase(path);
    present.push_back(local::version_of(path, state));
    local::add_unusual_rights(path, state, present);
  }
  for (const std::string& path : found.changed_paths()) {
    root.has_changes = true;
    root.outdates_files |= found.origin.contains(path);
  }
  for (const auto& [path, state] : found.now) {
    if (path != ".") present.push_back(local::version_of(path, state));
    if (S_ISREG(state.mode) && found.details.at(path).links > 1)
      present.push_back(local::version_as_link(path, state));
    local::add_unusual_rights(path, state, present);
  }
  local::Ledger ledger = FERRY_TRY(local::read_ledger(stored));
  // The first node may have files that the group has since changed or removed.
  const bool has_early_copies = local::has_gone_ahead(ledger, local::Ahead::copies);
  if (has_early_copies) root.has_changes = root.outdates_files = true;
  ledger.merge(ledger.news_from(present));
  for (const std::string& path : local::drop_untouched_neighbours(ledger, found))
    root.stored.record.left_out.push_back(local::joined(stored.record.root, path));
  root.versions = {std::move(found.origin), std::move(found.now), std::move(ledger),
                   std::move(found.details)};
  if (has_early_copies) {
    const auto lineages = FERRY_TRY(local::Lineages::read(stored));
    for (const auto& [path, state] : root.versions.after)
      root.versions.lineages[path] = lineages.of(path, state);
  }
  root.versions.removal_times = local::read_removal_times(stored);
  root.versions.is_file = stored.is_file;
  root.versions.has_changes = root.has_changes;
  root.versions.is_whole = root.lost_file.empty() && root.overwritten_file.empty();
  root.earlier_receipts = local::earlier_receipts(stored);
  root.versions.first_mount = FERRY_TRY(local::read_first_mount(stored));
  return root;
}

Result<> send_root(const SurveyedRoot& root, Stream& stream) {
  FERRY_TRY(send_long(stream, root.stored.record));
  FERRY_TRY(send_versions(stream, root.versions));
  while (const auto paths = FERRY_TRY(receive_long<Request>(stream)).paths) {
    FERRY_TRY(local::send_files(stream, root.stored, {paths->begin(), paths->end()}));
  }
  return {};
}

void describe_root(const local::Record& record, const Tenure& tenure,
                   Circumstances& circumstances) {
  circumstances.is_heir = tenure.is_heir || circumstances.is_successor;
  circumstances.was_lent = tenure.was_lent;
  if (tenure.is_heir) circumstances.allocation_began = tenure.allocation_began;
  if (circumstances.is_heir) follow_ranks_paths(record, tenure.work_directories, circumstances);
  for (const std::string& given : tenure.work_directories) {
    if (!circumstances.is_heir && local::is_within(given, record.root))
      circumstances.work_directories.push_back(local::relative_to(given, record.root));
  }
  for (const std::string& path : record.left_out)
    circumstances.left_out.push_back(local::relative_to(path, record.root));
  circumstances.shared_directories = {record.shared_directories.begin(),
                                      record.shared_directories.end()};
  if (tenure.seals.contains(record.root)) circumstances.seal = tenure.seals.at(record.root);
}

// What is left for this group to decide on its first node. Nothing if that is all of it.
std::optional<Versions> heed_other_jobs(const std::string& news_prefix, const std::string& root,
                                        local::MarkId mark, const Versions& versions,
                                        Circumstances& circumstances) {
  std::optional<Versions> rest;
  const auto narrow_to = [&](std::optional<Versions> fewer) {
    if (fewer) rest = std::move(fewer);
  };
  if (!news_prefix.empty()) {
    if (circumstances.site == Site::regained) rest = heed_news(news_prefix, root, versions);
    if (versions.has_had_receipt)
      circumstances.earlier.restored.merge(outdated_duplicates(news_prefix, root, versions));
    if (versions.has_changes)
      circumstances.restored_by_others = restored_by_others(news_prefix, root);
    if (!versions.is_file)
      narrow_to(
          heed_given_up(news_prefix, root, rest ? *rest : versions, circumstances.used_up_paths));
  }
  if (!versions.is_file)
    narrow_to(
        heed_others_early_copies(root, mark, rest ? *rest : versions, circumstances.used_up_paths));
  return rest;
}

void describe_early_copies(const EarlyBase& early, const Versions& versions,
                           Circumstances& circumstances) {
  circumstances.half_written = early.half_written;
  circumstances.early_paths = early.paths;
  for (const std::string& path : early.paths) {
    if (!versions.before.contains(path) || early.freed.contains(path))
      circumstances.added_early_paths.insert(path);
  }
  circumstances.used_up_paths.insert(early.used_up.begin(), early.used_up.end());
  // A working directory that has gone was more likely wiped.
  std::set<std::string> directories = early.used_up_directories;
  std::erase_if(directories, [&](const std::string& directory) {
    return std::ranges::any_of(circumstances.work_directories,
                               [&](const auto& work) { return local::is_within(work, directory); });
  });
  for (const auto& [path, state] : versions.before) {
    if (local::is_within_any(path, directories)) circumstances.used_up_paths.insert(path);
  }
  circumstances.paths_to_keep = early.to_keep;
  circumstances.split_inodes = early.split_inodes;
  circumstances.linked_inodes = linked_inodes_of(versions.before);
}

// To another group, all of a successor's new files look like another job's outdated copies.
FileStates output_in(const History& history, const local::Record& record, bool is_successor) {
  FileStates output = history.written;
  if (is_successor) output.insert(history.named.begin(), history.named.end());
  for (const auto& file : history.restored) {
    if (file.second.modified >= record.started) output.insert(file);
  }
  return output;
}

}  // namespace

Result<Parcel> survey(const std::vector<local::StoredRoot>& roots, local::Decoys decoys) {
  Parcel parcel;
  for (const local::StoredRoot& stored : roots) {
    SurveyedRoot root = FERRY_TRY(survey_root(stored, decoys));
    // This host could give its empty directories no names.
    if (stored.lies_outside() && stored.record.was_unused && !root.has_changes) continue;
    if (root.has_changes || root.versions.before.size() > 1 ||
        !root.versions.ledger.lines().empty())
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
    const Versions versions = FERRY_TRY(receive_versions(stream));
    const auto fetch = [&](const auto& paths, const std::string& staging,
                           const local::OnWritten& on_written) -> Result<std::string> {
      FERRY_TRY(send_long(stream, Request{paths}));
      for (const std::string& warning :
           FERRY_TRY(local::receive_files(stream, staging, record.root, on_written)))
        log_warning("files: {}", warning);
      return staging + "/tree";
    };
    plans[record.root] =
        FERRY_TRY(update_with_history(address, record, versions, {fetch, true, at_point_}));
    FERRY_TRY(send_long(stream, Request{}));
  }
  return plans;
}

Result<Recipient::Plans> Recipient::take(const Address& address, const Parcel& parcel) {
  Plans plans;
  for (const SurveyedRoot& root : parcel) {
    if (root.is_settled && address.tenure.site == Site::foreign) continue;
    const auto readable = FERRY_TRY(local::ReadableCopy::open(root.stored));
    const auto fetch = [&](const auto&...) { return root.stored.tree(); };
    if (address.tenure.site == Site::foreign)
      FERRY_TRY(tell_neighbours(root.stored, root.versions));
    const Fd lock = FERRY_TRY(local::lock_ledger(root.stored));
    Versions versions = root.versions;
    versions.ledger.merge(FERRY_TRY(local::read_ledger(root.stored)));  // a neighbour's news
    const Plan& plan = plans[root.stored.record.root] = FERRY_TRY(update_with_history(
        address, root.stored.record, versions, {fetch, false, at_point_, address.keeps_store}));
    if (address.tenure.has_own_place && address.keeps_store)
      note_interim_names(root.stored, versions, plan);
  }
  return plans;
}

// Another agent of this node may have taken an earlier copy, or may take a later one.
Result<Plan> Recipient::update_with_history(const Address& address, const local::Record& record,
                                            const Versions& versions, const Supply& supply) {
  if (address.history_prefix.empty()) return update_root(address, record, versions, supply);
  const std::string path = history_path(address.history_prefix, address.first_node, record.root);
  const auto [history, is_new] =
      histories_[address.job].try_emplace({address.first_node, record.root});
  if (is_new) history->second = load_history(path);
  Result<Plan> plan = update_root(address, record, versions, supply);
  if (plan) save_history(path, history->second);
  return plan;
}

Result<Plan> Recipient::update_root(const Address& address, const local::Record& record,
                                    const Versions& versions, const Supply& supply) {
  History& history = histories_[address.job][{address.first_node, record.root}];
  const bool is_successor =
      address.tenure.site != Site::foreign && address.first_node != record.home_node;
  FileStates& own_output = own_output_[address.job][record.root];
  const std::string output_path = history_path(address.output_prefix, "", record.root);
  if (address.tenure.site == Site::foreign && !address.output_prefix.empty())
    own_output.merge(load_history(output_path).written);
  Circumstances circumstances{address.tenure.site,
                              address.tenure.ranks_left,
                              record.started,
                              tag_of(address.job),
                              history,
                              is_successor ? FileStates() : own_output};
  circumstances.is_successor = is_successor;
  circumstances.has_own_place = address.tenure.has_own_place && address.keeps_store;
  describe_root(record, address.tenure, circumstances);
  find_leftovers(address, record.root, circumstances);
  // A machine that has replaced the first node has files of its own.
  if (address.first_node != record.home_node) circumstances.site = Site::foreign;
  const bool is_first_node = circumstances.site != Site::foreign;
  const bool shares_news = is_first_node && !address.news_prefix.empty();
  const bool shares_settled = !is_first_node && !address.settled_prefix.empty();
  if (shares_settled)
    circumstances.earlier.written.merge(
        output_of_earlier_jobs(address.settled_prefix, record, versions.after));
  const local::MarkId mark = local::seal_id(address.job, record.home_node);
  std::optional<Versions> rest;
  if (is_first_node)
    rest = heed_other_jobs(address.news_prefix, record.root, mark, versions, circumstances);
  EarlyBase early;
  if (is_first_node && versions.has_changes && !versions.is_file)
    early = FERRY_TRY(read_early_base(record.root, mark, rest ? *rest : versions));
  if (early.versions) rest = std::move(early.versions);
  describe_early_copies(early, versions, circumstances);
  const bool shares_carried = is_successor && !address.news_prefix.empty() && !versions.is_file;
  const Fd turn = shares_carried && address.take_turn ? address.take_turn(record.root) : Fd();
  const auto carried =
      shares_carried ? read_carried_root(address.news_prefix, record, address.tenure.serves_script)
                     : std::nullopt;
  if (carried) rest = without_delivered(*carried, record, versions, circumstances);
  if (is_successor && address.clashes_with_running_job &&
      address.clashes_with_running_job(record.root, (rest ? *rest : versions).after))
    return fail("another job on {} uses their names in {}", address.first_node, record.root);
  Plan plan = FERRY_TRY(merge_into(record.root, rest ? *rest : versions, circumstances, supply));
  FERRY_TRY(catch_links_up(record.root, mark, early.linked, versions, plan));
  if (!early.freed.empty() && !versions.is_whole)
    std::ranges::move(show_removed_files(record.root, mark, address.job),
                      std::back_inserter(plan.clashes));
  plan.history.named.merge(early.named);
  plan.history.changed.merge(early.freed);
  const auto of_other_jobs = [&] { return address.find_others_news_prefixes(record.home_node); };
  if (shares_carried) note_carried_root(of_other_jobs, record, carried, versions.before);
  if (shares_news) leave_news(of_other_jobs, record.root, versions, plan.history);
  if (shares_news && !versions.is_file)
    note_given_up(of_other_jobs, record.root, versions, rest ? *rest : versions);
  if (shares_settled)
    note_settled(address.find_others_settled_prefixes, record, plan.history.named);
  history = std::move(plan.history);
  if (address.tenure.site == Site::foreign) return plan;
  own_output = output_in(history, record, is_successor);
  if (!own_output.empty() && !address.output_prefix.empty() && address.holds_others_files()) {
    own_output.merge(load_history(output_path).written);
    save_history(output_path, {.written = own_output});
  }
  return plan;
}

}  // namespace ferry::image::home
