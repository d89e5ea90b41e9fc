// All of a frozen process tree but the contents of its memory and its files.
#pragma once

#include <ranges>

#include "image/descriptors/descriptor.h"
#include "image/file_ids/known_files.h"
#include "image/memory/address_space.h"
#include "image/memory/needs.h"
#include "image/process_state.h"
#include "image/properties/usable_ipc.h"
#include "image/source/local_files.h"
#include "image/threads/attributes.h"
#include "image/threads/clocks.h"
#include "image/threads/cpu_history.h"
#include "image/threads/thread.h"

namespace ferry::image {

// The parts of the image that can be read while the process runs, although they may then change.
struct Resources {
  std::vector<Descriptor> descriptors;
  Layout layout;
  std::string working_directory;
};

// One process.
struct Image {
  std::int32_t pid = 0;  // as the rank sees it
  Resources resources;
  MmFields mm_fields;
  std::vector<Thread> threads;  // the main one first
  SignalActions signal_actions{};
  PendingSignals pending_signals;
  Timers timers;
  Attributes attributes;
  CpuHistory cpu_times;
  std::optional<KnownFiles> known_files;
  ClockReadings frozen_at;
  Properties inherited;  // at the source
};

struct TreeImage {
  TreeNodes nodes;
  std::vector<Image> processes;  // the main one first, and no zombies
  FileList files;
  std::int32_t last_pid = 0;  // that its namespace has given to a thread or child
  UsableIpc ipc;
};

// Of all its processes.
inline auto all_descriptors(const TreeImage& image) {
  const auto of = [](const Image& process) -> auto& { return process.resources.descriptors; };
  return image.processes | std::views::transform(of) | std::views::join;
}

// What a process gets from its host, and must also find on the next host.
struct HostNeeds {
  TreeNodes lineage;  // the first process, the wrappers, and last the main process
  Properties inherited;
  Limits limits;
  Mounts network_mounts;
  UsableIpc ipc;
  DeclaredDirectories read_only;
  DeclaredDirectories named;  // for this move, and on the source's own disks
};

struct FileNeeds {
  FileList list;
  Usage scratch;
};

// Manifest::requirements.
struct Requirements {
  keeper::Identity identity;
  std::string boot_id;  // the source's
  ClockReadings clocks;
  AcceptedLosses accepted;
  std::vector<Section> sections;  // the needs of each state part
};

}  // namespace ferry::image
