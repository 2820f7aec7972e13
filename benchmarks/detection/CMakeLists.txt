ras_add_tool(relay-campaign main.cpp ras_detector ras_physics ras_relays CLI11::CLI11)
