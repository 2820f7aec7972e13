ras_add_tool(api-benchmark main.cpp ras_api ras_api_client ras_emulator ras_physics ras_provisioning)
ras_add_tool(incident-benchmark incident_main.cpp ras_deterministic CLI11::CLI11)
