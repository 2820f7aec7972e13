// Usage: power-loss-workload raft|journal DIRECTORY SEED WRITE_COUNT MAX_SIZE
//
// Loads a store and makes random writes to it. It prints `loaded STATE` first, then `writing STATE`
// before each write and `durable STATE` after it. STATE is a hash of the store's whole content.
// MAX_SIZE bounds a snapshot or a journal, in bytes.

#include <fmt/core.h>

#include <random>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "field/daemon/stored_files.hpp"
#include "field/substation/journal.hpp"
#include "raft/storage/raft_store.hpp"

namespace ras {
namespace {

struct Workload {
  std::filesystem::path directory;
  std::mt19937_64 random;
  int write_count = 0;
  std::size_t max_size = 0;
};

void print_state(std::string_view stage, std::string_view content) {
  fmt::print("{} {}\n", stage, std::hash<std::string_view>()(content));
  std::fflush(stdout);
}

std::string serialize_state(const raft::StoredState& state) {
  std::string text =
      fmt::format("{} {}", state.hard_state.term, state.hard_state.voted_for.value_or(9));
  const auto append = [&](raft::LogPosition position, const Bytes& data) {
    text += fmt::format(" {} {} {}", position.term, position.index, as_text(data));
  };
  if (state.snapshot) {
    append(state.snapshot->position, *state.snapshot->data);
  }
  for (const raft::Entry& entry : state.entries) {
    append(entry.position, *entry.payload);
  }
  return text;
}

raft::SharedBytes make_payload(std::size_t max_size, std::mt19937_64& random) {
  Bytes payload(random() % max_size);
  std::ranges::generate(payload, [&] { return static_cast<std::uint8_t>(random()); });
  return raft::share_bytes(std::move(payload));
}

/// Appends, overwrites a suffix of the log, or installs a snapshot.
raft::WriteRequest make_request(const raft::StoredState& state, std::size_t max_size,
                                std::mt19937_64& random) {
  const raft::Term term = state.hard_state.term + 1;
  const raft::LogIndex base = state.snapshot ? state.snapshot->position.index : 0;
  raft::WriteRequest request{{term, random() % 5}};
  request.first_index = base + 1 + state.entries.size();
  if (random() % 4 == 0) {
    request.first_index -= random() % (state.entries.size() + 1);
  }
  if (random() % 4 == 0) {
    request.snapshot = {{term, base + 1 + random() % 12}, make_payload(max_size, random)};
    request.first_index = std::max(request.first_index, request.snapshot->position.index + 1);
  }
  for (std::size_t count = random() % 3; count > 0; --count) {
    request.entries.push_back(
        {{term, request.first_index + request.entries.size()}, make_payload(max_size / 6, random)});
  }
  return request;
}

void write_raft_store(Workload workload) {
  auto& [directory, random, write_count, max_size] = workload;
  RaftStore store(directory);
  raft::StoredState state = store.load_state();
  RAS_CHECK(store.get_damage_description().empty(), "{}", store.get_damage_description());
  print_state("loaded", serialize_state(state));
  for (int index = 0; index < write_count; ++index) {
    const raft::WriteRequest request = make_request(state, max_size, random);
    raft::apply_write(state, request);
    const std::string content = serialize_state(state);
    print_state("writing", content);
    store.write_durably(request);
    print_state("durable", content);
  }
  // Closing the store checkpoints it, which a process that is killed never does.
  if (write_count == 0 || random() % 2 == 0) {
    std::_Exit(0);
  }
}

void write_journal(Workload workload) {
  auto& [directory, random, write_count, max_size] = workload;
  const Bytes stored = read_stored_file(directory, StoredFile::journal);
  RAS_CHECK(stored.empty() || decode_journal(stored), "the journal of {} bytes is damaged",
            stored.size());
  print_state("loaded", as_text(stored));
  for (int index = 0; index < write_count; ++index) {
    JournalContent journal;
    for (ContingencyId contingency = random() % (max_size / 8); contingency > 0; --contingency) {
      journal.covered_counts[contingency] = static_cast<std::uint32_t>(random());
    }
    const FileWrite write{StoredFile::journal, encode_journal(journal)};
    print_state("writing", as_text(write.content));
    write_stored_file(directory, write);
    print_state("durable", as_text(write.content));
  }
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  RAS_CHECK(argument_count == 6, "expected 5 arguments, but got {}", argument_count - 1);
  const auto write_store =
      std::string_view(arguments[1]) == "raft" ? ras::write_raft_store : ras::write_journal;
  write_store({arguments[2], std::mt19937_64(std::stoull(arguments[3])), std::stoi(arguments[4]),
               std::stoul(arguments[5])});
}
