#include "agent/home/traces.h"

#include <fcntl.h>

#include "agent/contact.h"
#include "agent/home/disk_proofs.h"
#include "base/codec.h"
#include "base/log.h"
#include "image/local/changes.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/proc.h"
#include "image/threads/clocks.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using protocol::home::RootReceipt;
using protocol::home::Traces;
using protocol::home::Whereabouts;

constexpr const char* whereabouts_file = "whereabouts";

bool is_output(const image::home::SurveyedRoot& root, const std::string& path,
               const local::FileState& file) {
  const auto before = root.versions.before.find(path);
  return before == root.versions.before.end() || file.modified >= root.stored.record.started ||
         !local::have_equal_contents(before->second, file);
}

bool is_same(const local::Status& here, const Traces::Original& original) {
  return here.id.inode == original.inode && here.times.born == original.born;
}

// The directories that are the very ones that left, and whether each has changed since.
std::map<std::string, bool> find_lasting_directories(const Traces& traces) {
  std::map<std::string, bool> found;
  for (const Traces::Original& directory : traces.directories) {
    const auto here = local::status_at(AT_FDCWD, directory.path);
    if (here && is_same(*here, directory))
      found[directory.path] = here->times.changed > directory.changed;
  }
  return found;
}

// Nothing if none of those directories is above it.
std::optional<bool> has_changed_above(std::string path,
                                      const std::map<std::string, bool>& directories) {
  while (path != local::directory_of(path)) {
    path = local::directory_of(path);
    if (directories.contains(path)) return directories.at(path);
  }
  return std::nullopt;
}

bool has_changed_above(std::string path, const Whereabouts& known) {
  while (path != known.root) {
    path = local::directory_of(path);
    if (const auto here = local::status_at(AT_FDCWD, path))
      return here->times.changed > known.since;
  }
  return false;
}

bool has_older_entry(const Whereabouts& known) {
  const Result<Fd> root = open_file(known.root, O_RDONLY | O_DIRECTORY);
  const auto names = root ? local::list_names(root->get()) : std::nullopt;
  return !names || std::ranges::any_of(*names, [&](const local::Name& name) {
    const auto entry = local::status_at(root->get(), name.text);
    return entry && entry->times.born <= known.since && name.text != "lost+found" &&
           !local::is_store_name(name.text);
  });
}

bool may_be_emptied_by_boot(const Whereabouts& known) {
  const auto root = local::status_at(AT_FDCWD, known.root);
  const image::ClockReadings clocks = image::read_clocks(image::host_clock_offsets());
  return root && known.boot_id != image::boot_id() &&
         root->times.changed > clocks.realtime - clocks.boottime && !has_older_entry(known);
}

// What has become of a root since the node was last known to have its files.
struct Fate {
  enum class Kind : std::uint8_t {
    proven,   // it has its receipt
    lasting,  // it has never taken one, and is the same directory
    emptied,  // by the user, a cleaner or a boot; or it is an old image that has changed since
    replaced,
  };
  Kind kind = Kind::lasting;
  Whereabouts known;
  local::DiskReceipt receipt;
};

// To remove a receipt changes its directory, so one that is older has gone back.
Fate::Kind kind_without_receipt(const Whereabouts& known) {
  const auto now = local::status_at(AT_FDCWD, known.root);
  if (!now || now->id.inode != known.inode || now->times.born != known.born)
    return Fate::Kind::replaced;
  if (known.has_receipt())
    return now->times.changed > known.since ? Fate::Kind::emptied : Fate::Kind::replaced;
  return may_be_emptied_by_boot(known) ? Fate::Kind::emptied : Fate::Kind::lasting;
}

// A boot's `rm -r ROOT/*` spares the receipt.
Fate::Kind kind_with_receipt(const std::string& root, const local::DiskReceipt& receipt) {
  const Whereabouts known{.root = root, .since = receipt.written, .boot_id = receipt.boot_id};
  return may_be_emptied_by_boot(known) ? Fate::Kind::emptied : Fate::Kind::proven;
}

std::vector<Fate> find_fates(const Traces& traces) {
  std::vector<Fate> fates;
  for (const Whereabouts& known : traces.whereabouts) {
    const auto id = std::ranges::find(traces.receipts, known.root, &RootReceipt::root);
    const auto receipt =
        id != traces.receipts.end() ? local::read_receipt(known.root, id->id) : std::nullopt;
    fates.push_back(
        {receipt ? kind_with_receipt(known.root, *receipt) : kind_without_receipt(known), known,
         receipt.value_or(local::DiskReceipt())});
  }
  return fates;
}

// A disk that has been found to lack nothing is known from now on.
void renew_whereabouts(const Traces& traces, const std::vector<Fate>& fates,
                       protocol::home::Summary& found) {
  for (const Fate& fate : fates) {
    const auto id = std::ranges::find(traces.receipts, fate.known.root, &RootReceipt::root);
    const bool has_receipt = id != traces.receipts.end() && local::write_receipt(id->root, id->id);
    std::optional<Whereabouts> now = whereabouts_of(fate.known.root, HasReceipt{has_receipt});
    if (now && fate.kind == Fate::Kind::lasting && !has_receipt) now->since = fate.known.since;
    if (now) found.whereabouts.push_back(*now);
  }
}

// That of the innermost root. Null for a store that has no whereabouts.
const Fate* fate_of(const std::string& path, const std::vector<Fate>& fates) {
  const Fate* found = nullptr;
  for (const Fate& fate : fates) {
    if (local::is_within(path, fate.known.root) &&
        (found == nullptr || fate.known.root.size() > found->known.root.size()))
      found = &fate;
  }
  return found;
}

// In a root that has lost its files, a later time may be that of input which was staged again. A
// file that came with its time, as a later job's does, is older than its inode.
bool may_be_staged(const local::Status& here, const Traces::File& file) {
  const Duration made = here.times.born != Duration() ? here.times.born : here.times.changed;
  return here.times.modified != file.modified && here.times.modified >= made;
}

void look_for(const Traces::File& file, const std::map<std::string, bool>& directories,
              const Fate* fate, protocol::home::Summary& found) {
  const auto is = [fate](Fate::Kind kind) { return fate != nullptr && fate->kind == kind; };
  const auto here = local::status_at(AT_FDCWD, file.path);
  if (is(Fate::Kind::emptied) && (!here || may_be_staged(*here, file)))
    found.emptied_root = fate->known.root;
  if (here) {
    found.has_lost_files |=
        std::pair(here->times.modified, here->size) < std::pair(file.modified, file.size) ||
        (is(Fate::Kind::replaced) && may_be_staged(*here, file));
  } else if (is(Fate::Kind::proven)) {
    found.has_lost_files |= local::is_within_any(file.path, fate->receipt.left_out);
  } else if (is(Fate::Kind::replaced) && fate->known.has_receipt()) {
    found.has_lost_files = true;
  } else if (const auto has_changed = has_changed_above(file.path, directories)) {
    found.has_lost_files |= !*has_changed;
  } else {
    found.has_lost_files |= !is(Fate::Kind::lasting) || !has_changed_above(file.path, fate->known);
  }
}

}  // namespace

Traces traces_of(const image::home::Parcel& parcel) {
  Traces traces{.receipts = receipts_of(parcel)};
  for (const image::home::SurveyedRoot& root : parcel) {
    const std::string top = root.stored.top();
    const auto known =
        local::read_guarded(root.stored.file(whereabouts_file)).and_then([](const auto& text) {
          return decode<Whereabouts>(as_bytes(text));
        });
    if (known) traces.whereabouts.push_back(*known);
    for (const auto& [path, state] : root.versions.before) {
      const Traces::Original original{path == "." ? top : local::joined(top, path), state.inode,
                                      state.born, state.changed, state.modified};
      if (S_ISDIR(state.mode)) traces.directories.push_back(original);
      if (!root.versions.after.contains(path)) traces.removed.push_back(original);
    }
    for (const auto& [path, state] : root.versions.after) {
      if (S_ISREG(state.mode) && is_output(root, path, state))
        traces.files.push_back({local::joined(top, path), state.modified, state.size});
    }
  }
  return traces;
}

std::optional<Whereabouts> whereabouts_of(const std::string& root, HasReceipt has_receipt) {
  const auto here = local::status_at(AT_FDCWD, root);
  if (!here) return std::nullopt;
  return Whereabouts{root, here->id.inode, here->times.born, unix_time(),
                     has_receipt == HasReceipt::yes ? "" : image::boot_id()};
}

void save_whereabouts(const image::home::Parcel& parcel, const protocol::home::Summary& summary) {
  for (const image::home::SurveyedRoot& root : parcel) {
    const auto found =
        std::ranges::find(summary.whereabouts, root.stored.record.root, &Whereabouts::root);
    if (found == summary.whereabouts.end()) continue;
    const auto saved = local::reach_guarded(root.stored.directory).and_then([&](const auto& store) {
      return replace_file(local::joined(image::path_to(store.place.get()), whereabouts_file),
                          as_text(encode(*found)));
    });
    if (!saved) log_warning("files: {}", saved.error().message);
  }
}

protocol::home::Summary look_for(const Traces& traces) {
  protocol::home::Summary found;
  const std::map<std::string, bool> directories = find_lasting_directories(traces);
  const std::vector<Fate> fates = find_fates(traces);
  for (const Traces::File& file : traces.files)
    look_for(file, directories, fate_of(file.path, fates), found);
  if (!found.has_lost_files && found.emptied_root.empty()) renew_whereabouts(traces, fates, found);
  for (const Traces::Original& file : traces.removed) {
    const auto here = local::status_at(AT_FDCWD, file.path);
    if (!here || here->times.changed <= file.changed) continue;
    if (!is_same(*here, file) || (!S_ISDIR(here->mode) && here->times.modified > file.modified))
      found.written_again.push_back(file.path);
  }
  return found;
}

image::home::Parcel sparing(image::home::Parcel parcel, const std::vector<std::string>& paths) {
  const std::set spared(paths.begin(), paths.end());
  for (image::home::SurveyedRoot& root : parcel) {
    std::erase_if(root.versions.before, [&](const auto& file) {
      return spared.contains(local::joined(root.stored.record.root, file.first));
    });
  }
  return parcel;
}

}  // namespace ferry::agent::home
