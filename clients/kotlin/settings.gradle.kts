rootProject.name = "rookfl-client"
