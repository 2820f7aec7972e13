#include "raft/types.hpp"

namespace ras::raft {

void apply_write(StoredState& state, const WriteRequest& request) {
  state.hard_state = request.hard_state;
  state.commit_index = request.commit_index;
  while (!state.entries.empty() && state.entries.back().position.index >= request.first_index) {
    state.entries.pop_back();
  }
  if (request.snapshot) {
    state.snapshot = request.snapshot;
    std::erase_if(state.entries, [&](const Entry& entry) {
      return entry.position.index <= request.snapshot->position.index;
    });
  }
  state.entries.insert(state.entries.end(), request.entries.begin(), request.entries.end());
}

}  // namespace ras::raft
