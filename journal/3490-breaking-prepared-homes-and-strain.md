# 3490: Breaking prepared homes and strain
